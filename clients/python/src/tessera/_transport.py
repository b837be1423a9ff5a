"""One try of one request at one node."""

import base64
import re
import time
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future, wait
from contextlib import suppress
from os import PathLike, fspath
from threading import Event, Thread
from typing import Any, NamedTuple

import urllib3
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import ConnectTimeoutError, HTTPError, NewConnectionError

from tessera._errors import RefusedError
from tessera._json import decode
from tessera._process import PerProcess

CONNECTIONS_PER_NODE = 64
MOST_NODES = 1000
WORD = re.compile(r"[!-~]+")
#: A body of this size may be long on its way, with nothing wrong.
LARGE_BODY_BYTES = 64 << 10
#: What a slow link sends in one patience.
BYTES_PER_PATIENCE = 256 << 10
#: A token starts with a byte for its version and eight for its cluster's id, in Base64.
TOKEN_START = re.compile(r"[\w-]{12}(?=[\w-]{27})", re.ASCII)


class Try(NamedTuple):
    address: str
    #: The seconds of silence that end it.
    patience: float
    #: The seconds that its call has left.
    left: float = 0
    #: The most seconds of silence while a large body may be on its way.
    upload_patience: float = 0
    is_retry: bool = False


class NoAnswerError(Exception):
    """The node failed, stayed silent, or said what no node of this cluster says."""

    def __init__(self, address: str, cause: Exception) -> None:
        super().__init__(f"no answer from {address}: {cause}")
        self.address = address
        self.was_sent = not isinstance(cause, ConnectTimeoutError)  # A refused connection is one too.
        self.timed_out = not isinstance(cause, NewConnectionError) and any(
            isinstance(each, TimeoutError | urllib3.exceptions.TimeoutError) for each in (cause, *cause.args)
        )


class Transport:
    def __init__(self, key: str | None, ca: str | PathLike[str] | None) -> None:
        if key is not None and not WORD.fullmatch(key):
            raise ValueError("an API key is one word of printable ASCII")
        # A key is only ever sent over TLS.
        self._scheme = "http" if key is None and ca is None else "https"
        self._headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {key}"} if key else {})
        self._pools = PerProcess(
            lambda: urllib3.PoolManager(MOST_NODES, maxsize=CONNECTIONS_PER_NODE, ca_certs=ca and fspath(ca))
        )

    def open(
        self, at: Try, target: str, body: bytes | None = None, headers: Mapping[str, str] | None = None
    ) -> BaseHTTPResponse:
        """Gives the response with its body unread. A request with no body is a GET."""
        if body is None or len(body) < LARGE_BODY_BYTES:
            return self._request(at, target, body, headers or {})
        return self._upload(at, target, body, headers or {})

    def send(self, at: Try, target: str, body: bytes | None = None, headers: Mapping[str, str] | None = None) -> Any:
        return self.answer_of(at.address, self.open(at, target, body, headers))

    def answer_of(self, address: str, response: BaseHTTPResponse) -> Any:
        """Reads the whole body of an answer that names its cluster, and raises a refusal."""
        return self.admit(address, body_of(address, response))

    def admit(self, address: str, answer: Any) -> Any:
        """The client's cluster is the first that answers. Answers are checked, since a proxy may drop the header."""
        match answer:
            case {"following": {"deposed_after_seq": int()}}:
                raise NoAnswerError(address, ValueError("its cluster is deposed; connect to the one that was promoted"))
            case {"cluster_id": str(cluster)}:
                pass
            case {"token": str(token)} if start := TOKEN_START.match(token):
                cluster = str(int.from_bytes(base64.urlsafe_b64decode(start[0])[1:], signed=True))
            case {"cluster_id": None} | {"token": str()}:  # It does not say, as before it has joined one.
                return answer
            case _:
                raise NoAnswerError(address, ValueError("the answer is not a Tessera node's"))
        if self._headers.setdefault("Tessera-Cluster", cluster) != cluster:
            raise NoAnswerError(address, ValueError("it belongs to another cluster than this client's"))
        return answer

    def ping(self, at: Try) -> BaseHTTPResponse:
        """Any answer is a sign of life. A node's has its clock."""
        response = self.open(at, "/health/live")
        response.drain_conn()
        release(response)
        return response

    def close(self) -> None:
        self._pools.get().clear()

    def _request(
        self, at: Try, target: str, body: bytes | Iterable[bytes] | None, headers: Mapping[str, str]
    ) -> BaseHTTPResponse:
        sent = {**self._headers, **headers}
        if body is None:
            sent["Tessera-Proxy-Safe"] = "bodies"  # It has none for a proxy to drop.
        if at.is_retry:
            sent["Tessera-Retry"] = "true"
        try:
            return self._pools.get().request(
                "GET" if body is None else "POST",
                f"{self._scheme}://{at.address}{target}",
                body=body,
                headers=sent,
                timeout=at.patience,
                retries=False,
                preload_content=False,
            )
        except HTTPError as cause:
            raise NoAnswerError(at.address, cause) from cause

    def _upload(self, at: Try, target: str, body: bytes, headers: Mapping[str, str]) -> BaseHTTPResponse:
        """Buffers hide how far a body has got. So it gets time for its size, as long as its node shows life."""
        sent: Future[BaseHTTPResponse] = Future()
        abandoned = Event()
        patience = min(at.patience * (1 + len(body) / BYTES_PER_PATIENCE), max(at.patience, at.upload_patience))

        def pieces() -> Iterator[bytes]:
            for start in range(0, len(body), LARGE_BODY_BYTES):
                if abandoned.is_set():
                    raise ConnectionAbortedError
                yield body[start : start + LARGE_BODY_BYTES]

        def send() -> None:
            sized = {**headers, "Content-Length": str(len(body))}
            try:
                sent.set_result(self._request(at._replace(patience=patience), target, pieces(), sized))
            except Exception as failure:  # noqa: BLE001 (the caller raises it)
                sent.set_exception(failure)

        Thread(target=send, name="tessera-upload", daemon=True).start()
        try:
            self._watch(at, sent)
        except BaseException:
            abandoned.set()
            sent.add_done_callback(lambda late: None if late.exception() else release(late.result()))
            raise
        return sent.result()

    def _watch(self, at: Try, sent: Future[BaseHTTPResponse]) -> None:
        ends_at = time.monotonic() + max(at.patience, at.left)

        def patience() -> float:
            return min(at.patience, ends_at - time.monotonic())

        while not wait([sent], max(0, patience())).done:
            with suppress(NoAnswerError):
                if (seconds := patience()) > 0:
                    self.ping(at._replace(patience=seconds))
                    continue
            if not sent.done():
                raise NoAnswerError(at.address, TimeoutError("it was silent"))


def body_of(address: str, response: BaseHTTPResponse) -> Any:
    """Reads the whole body, and raises a refusal."""
    try:
        if response.status == 200:
            return decode(response.data)
        is_problem = response.headers.get("Content-Type", "").startswith("application/problem+json")
        raise RefusedError(response.status, decode(response.data) if is_problem else {})
    except (HTTPError, ValueError) as cause:
        raise NoAnswerError(address, cause) from cause
    finally:
        release(response)


def release(response: BaseHTTPResponse) -> None:
    """A connection whose answer was read to its end is back in its pool already."""
    response.close()
    response.release_conn()
