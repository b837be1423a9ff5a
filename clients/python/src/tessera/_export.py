import os
import time
import weakref
from collections.abc import Callable, Generator, Iterator, Mapping
from functools import partial
from threading import Event
from typing import Any, Generic, Self, TypeVar

from urllib3.exceptions import HTTPError

from tessera._cluster import NOTHING, Cluster, in_background, is_final
from tessera._errors import RefusedError, UnavailableError
from tessera._json import decode, encode
from tessera._transport import NoAnswerError, Try, body_of, release

T = TypeVar("T")
Line = dict[str, Any]
Lines = Generator[Line, None, None]

FIRST_SILENCE_SECONDS = 2
PIN_RENEWAL_SECONDS = 1
#: An export is taken as whole only at its last line.
VOUCHER = {"Tessera-Proxy-Safe": "exports"}


class Export(Generic[T]):
    """Every match of one snapshot, each once. It is read once, and ends only when it is whole.

    When its node fails, it goes on from another. Close it if you do not read it to its end.
    """

    def __init__(self, cluster: Cluster, request: Mapping[str, Any], item_of: Callable[[Line], T]) -> None:
        self._cluster = cluster
        self._silence: float = FIRST_SILENCE_SECONDS
        opening, self._lines = self._open(request)
        self.snapshot: int = opening["snapshot"]
        #: The `since` of the next changes, once all of this export has been applied.
        self.token: str = opening["token"]
        rest = {name: value for name, value in request.items() if name not in ("fresh", "token")} | {"at": self.token}
        self._items = map(item_of, self._read(rest))
        self._pid = os.getpid()
        self._is_closed = False
        ended = Event()
        self._stop_pinning = weakref.finalize(self, ended.set)
        in_background(partial(_keep_pinned, cluster, self.token, ended))

    def __iter__(self) -> Iterator[T]:
        return self

    def __next__(self) -> T:
        if self._is_closed:
            raise ValueError("the export was closed, or has failed")
        if self._pid != os.getpid():
            raise ValueError("only the process that started an export can read it; give each process a `part`")
        try:
            return next(self._items)
        except StopIteration:
            self._release()
            raise
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._release()

    def _release(self) -> None:
        self._stop_pinning()
        self._lines.close()

    def _read(self, request: dict[str, Any]) -> Iterator[Line]:
        """Another node starts at the last cursor, so what was given since then is passed over."""
        since_cursor: set[tuple[bool, str]] = set()
        to_pass: set[tuple[bool, str]] = set()
        stalled_at = None
        while True:
            try:
                for line in self._lines:
                    if "error" in line:
                        raise RefusedError(line["error"]["status"], line["error"])
                    if "done" in line:
                        return
                    if "cursor" in line:
                        request["after"], stalled_at = line["cursor"], None
                        since_cursor.clear()
                        continue
                    name = ("listing" in line, line["listing"]["id"] if "listing" in line else line["deleted"])
                    since_cursor.add(name)
                    if name not in to_pass:
                        stalled_at = None
                        yield line
            except (NoAnswerError, RefusedError) as failure:
                if isinstance(failure, NoAnswerError):
                    self._cluster.suspect(failure)
                elif is_final(failure):
                    raise
                if isinstance(failure, NoAnswerError) and failure.timed_out:
                    # Nodes are also silent while they look for rare matches. The snapshot's age limit ends this.
                    self._silence *= 2 if stalled_at else 1
                elif stalled_at and time.monotonic() - stalled_at > self._cluster.read_timeout:
                    raise UnavailableError(f"the export gets no further: {failure}") from failure
                stalled_at = stalled_at or time.monotonic()
                to_pass |= since_cursor
                self._lines.close()
                _, self._lines = self._open(request)

    def _open(self, request: Mapping[str, Any]) -> tuple[Line, Lines]:
        body = encode(request)

        def attempt(at: Try) -> tuple[Line, Lines]:
            lines = self._lines_from(at._replace(patience=max(at.patience, self._silence)), body)
            return self._cluster.transport.admit(at.address, next(lines)), lines

        return self._cluster.call(attempt)

    def _lines_from(self, at: Try, body: bytes) -> Lines:
        """It never ends by itself, since a proxy may end a cut response as if it were whole."""
        response = self._cluster.transport.open(at, "/v1/export", body, VOUCHER)
        if response.status != 200:
            body_of(at.address, response)
        try:
            yield from map(decode, response)
            raise ValueError("the export lacks its last line")
        except (HTTPError, ValueError) as cause:
            raise NoAnswerError(at.address, cause) from cause
        finally:
            release(response)


def _keep_pinned(cluster: Cluster, token: str, ended: Event) -> None:
    """A slow reader may be minutes behind its socket, and so learn late that its node has died."""
    while not ended.wait(PIN_RENEWAL_SECONDS) and not cluster.is_closed:
        try:
            cluster.read("/v1/search", {**NOTHING, "at": token})
        except UnavailableError:
            continue
        except RefusedError:
            return
