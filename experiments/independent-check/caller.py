"""Sends requests over TLS and records each, whatever becomes of it."""

import http.client
import json
import random
import ssl
import time
import uuid
from dataclasses import dataclass, field

import ballast
from exchange import Exchange, Tape, pack


@dataclass
class Target:
    nodes: list[str]
    ca: str
    keys: dict[str, str]
    avoided_until: dict[str, float] = field(default_factory=dict)

    def any_node(self) -> str:
        """Mostly one that answers, so that the load goes on through a fault."""
        good = [node for node in self.nodes if self.avoided_until.get(node, 0) < time.monotonic()]
        return random.choice(good if good and random.random() < 0.995 else self.nodes)


class Caller:
    """For one thread. With `home` it calls only that node, and waits out its pauses.

    The batches of one whose name starts with "ballast" are not kept.
    """

    def __init__(self, name: str, target: Target, tape: Tape, home: str | None = None):
        self.name, self.target, self.tape, self.home = name, target, tape, home
        self.tls = ssl.create_default_context(cafile=target.ca)
        self.connections: dict[str, tuple[http.client.HTTPSConnection, str]] = {}

    def call(self, role, method, path, body=b"", *, key=None, node=None, pace=None, hang_up_after=None) -> Exchange:
        """Reads the answer at `pace` bytes a second, and no more than `hang_up_after` bytes of it."""
        node = node or self.home or self.target.any_node()
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        if node not in self.connections:
            connection = http.client.HTTPSConnection(node, timeout=45 if self.home else 4, context=self.tls)
            self.connections[node] = connection, uuid.uuid4().hex
        connection, connection_id = self.connections[node]
        headers = {"Authorization": "Bearer " + self.target.keys.get(role, role)} if role else {}
        if key:
            headers["Idempotency-Key"] = key
        recorded = ballast.STAND_IN if self.name.startswith("ballast") else body
        exchange = Exchange(self.name, node, connection_id, role, method, path, key, pack(recorded), time.monotonic())
        answer = bytearray()
        try:
            connection.request(method, path, body or None, headers)
            response = connection.getresponse()
            exchange.status = response.status
            while chunk := response.read1(65536):
                answer += chunk
                if hang_up_after and len(answer) > hang_up_after:
                    break
                if pace:
                    time.sleep(len(chunk) / pace)
            else:
                exchange.whole = not response.length
            response.close()
        except (OSError, http.client.HTTPException):
            self.target.avoided_until[node] = time.monotonic() + 2
        exchange.ended = time.monotonic()
        exchange.packed_answer = pack(bytes(answer))
        if not exchange.whole or connection.sock is None:
            self.connections.pop(node)[0].close()
        self.tape.add(exchange)
        return exchange
