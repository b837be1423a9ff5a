"""Knows the nodes, and tries a request at one after another."""

import math
import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Thread
from typing import Any, TypeVar

from tessera._errors import RefusedError, TesseraError, UnavailableError
from tessera._transport import NoAnswerError, Transport, encode, release

T = TypeVar("T")

REFRESH_SECONDS = 5
REFRESH_AFTER_FAILURE_SECONDS = 0.5
#: A node takes this long to describe a cluster that has lost a partition.
DESCRIBE_SECONDS = 4
CHECK_SECONDS = 1
FIRST_PATIENCE_SECONDS = 1
TRIES_PER_ROUND = 3
LONGEST_PAUSE_SECONDS = 0.5


class Cluster:
    """Threads replace its members whole and never change them, so it needs no lock."""

    def __init__(self, seeds: Sequence[str], transport: Transport, read_timeout: float) -> None:
        self.transport = transport
        self.read_timeout = read_timeout
        self._seeds = frozenset(seeds)
        self._listed: frozenset[str] = frozenset()
        # Those that have passed a check, and not failed since. A firewall may hide all the others.
        self._ready: frozenset[str] = frozenset()
        self._primary: str | None = None
        # Without a first refresh, none is ever due.
        self._refreshed_at = math.inf
        self._is_doubted = False
        self._refresher = Thread()
        self._is_closed = False

    def refresh(self) -> None:
        described = self.call(
            lambda address, seconds: self.transport.send(address, "/v1/cluster", None, seconds),
            patience=DESCRIBE_SECONDS,
            most_tries=TRIES_PER_ROUND * len(self._seeds | self._listed),
        )
        if described.get("cluster_id"):
            self.transport.headers = {"Tessera-Cluster": described["cluster_id"], **self.transport.headers}
        nodes = [node for node in described["nodes"] if node["serving"] and node.get("ready", True)]
        self._primary = next((node["http"] for node in nodes if node["name"] == described["primary"]), None)
        listed = frozenset(node["http"] for node in nodes)
        # A node that is cut off may list too few, so the others are asked before they are forgotten.
        unsure = list(listed ^ self._ready)
        with ThreadPoolExecutor(32) as pool:
            passed = {address for address, ok in zip(unsure, pool.map(self._is_ready, unsure), strict=True) if ok}
        self._ready = (self._ready & listed) | passed
        self._listed = listed
        self._refreshed_at = time.monotonic()

    def read(self, target: str, request: object) -> Any:
        body = encode(request)
        return self.call(lambda address, seconds: self.transport.send(address, target, body, seconds))

    def call(
        self,
        attempt: Callable[[str, float], T],
        *,
        give_up_at: float | None = None,
        patience: float = FIRST_PATIENCE_SECONDS,
        to_primary: bool = False,
        most_tries: float = math.inf,
    ) -> T:
        """Gives the first success. Each try that times out doubles the patience, since the request may be heavy."""
        give_up_at = give_up_at or time.monotonic() + self.read_timeout
        tried: list[str] = []
        pause = 0.01
        last: Exception | None = None
        while (left := give_up_at - time.monotonic()) > 0 and len(tried) < most_tries:
            if self._is_closed:
                raise UnavailableError("the client is closed")
            self._refresh_if_due()
            address = self._choose(tried, to_primary)
            try:
                return attempt(address, min(patience, left))
            except NoAnswerError as failure:
                patience *= 2 if failure.timed_out else 1
                self.suspect(address)
                last = failure
            except RefusedError as refusal:
                # A listed address may have passed to another program.
                if is_final(refusal) and (refusal.code or address in self._seeds):
                    raise
                if refusal.code in ("", "lagging", "wrong_cluster"):
                    self.suspect(address)
                last = refusal
            tried.append(address)
            if len(tried) % min(TRIES_PER_ROUND, len(self._ready) or 1) == 0:
                pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
                time.sleep(random.uniform(pause / 2, pause))
        raise UnavailableError(f"no node served the request in time; the last try got: {last}") from last

    def suspect(self, address: str) -> None:
        self._ready -= {address}
        self._is_doubted = True

    def close(self) -> None:
        self._is_closed = True
        self.transport.close()

    def _choose(self, tried: list[str], to_primary: bool) -> str:
        """The ready nodes get two turns first. A seed may be a balancer, so it gets three before the rest get one."""
        ready = self._ready
        return min(
            ready | self._seeds | self._listed,
            key=lambda address: (
                tried.count(address) + (0 if address in ready else 1.5 if address in self._seeds else 4.25),
                (address == self._primary) != to_primary,
                random.random(),
            ),
        )

    def _refresh_if_due(self) -> None:
        period = REFRESH_AFTER_FAILURE_SECONDS if self._is_doubted else REFRESH_SECONDS
        if time.monotonic() - self._refreshed_at > period and not self._refresher.is_alive():
            self._refreshed_at = time.monotonic()
            self._is_doubted = False
            self._refresher = refresher = Thread(target=self._refresh_quietly, name="tessera-client", daemon=True)
            refresher.start()

    def _refresh_quietly(self) -> None:
        # No pool takes work once the interpreter is ending.
        with suppress(TesseraError, RuntimeError):
            self.refresh()

    def _is_ready(self, address: str) -> bool:
        try:
            response = self.transport.open(address, "/health/ready", None, CHECK_SECONDS)
        except NoAnswerError:
            return False
        release(response)
        return response.status == 200


def is_final(refusal: RefusedError) -> bool:
    """An internal error may be one node's own."""
    return refusal.status < 500 and refusal.status != 429 and not refusal.problem.get("retryable")
