import json
import time
from collections.abc import Callable, Generator, Iterator, Mapping
from contextlib import suppress
from typing import Any, Generic, Self, TypeVar

from urllib3.exceptions import HTTPError

from tessera._cluster import Cluster, is_final
from tessera._errors import RefusedError, TesseraError, UnavailableError
from tessera._transport import NoAnswerError, answer_of, encode, release

T = TypeVar("T")
Line = dict[str, Any]

FIRST_SILENCE_SECONDS = 2
PIN_RENEWAL_SECONDS = 1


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
        self._items = self._read(rest, item_of)
        self._is_closed = False

    def __iter__(self) -> Iterator[T]:
        return self

    def __next__(self) -> T:
        if self._is_closed:
            raise ValueError("the export was closed, or has failed")
        try:
            return next(self._items)
        except StopIteration:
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
        self._lines.close()

    def _read(self, request: dict[str, Any], item_of: Callable[[Line], T]) -> Iterator[T]:
        renewed_at = time.monotonic()
        for page in self._pages(request):
            for line in page:
                yield item_of(line)
                # A slow reader may be minutes behind its socket, and so learn late that its node has died.
                if time.monotonic() - renewed_at > PIN_RENEWAL_SECONDS:
                    with suppress(TesseraError):
                        self._cluster.read("/v1/search", {"limit": 0, "count_up_to": 0, "at": self.token})
                    renewed_at = time.monotonic()

    def _pages(self, request: dict[str, Any]) -> Iterator[list[Line]]:
        """Lines are held back until the next cursor, so that none comes twice."""
        stalled_at = None
        while True:
            page: list[Line] = []
            try:
                for line in self._lines:
                    if "error" in line:
                        raise RefusedError(line["error"]["status"], line["error"])
                    if "cursor" in line:
                        request["after"] = line["cursor"]
                        yield page
                        page, stalled_at = [], None
                    elif "done" in line:
                        self._lines.close()
                        yield page
                        return
                    else:
                        page.append(line)
            except (NoAnswerError, RefusedError) as failure:
                if isinstance(failure, RefusedError) and is_final(failure):
                    raise
                if isinstance(failure, NoAnswerError) and failure.timed_out:
                    # Nodes are also silent while they look for rare matches. The snapshot's age limit ends this.
                    self._silence *= 2 if stalled_at else 1
                elif stalled_at and time.monotonic() - stalled_at > self._cluster.read_timeout:
                    raise UnavailableError(f"the export gets no further: {failure}") from failure
                stalled_at = stalled_at or time.monotonic()
                self._lines.close()
                _, self._lines = self._open(request)

    def _open(self, request: Mapping[str, Any]) -> tuple[Line, Generator[Line, None, None]]:
        body = encode(request)

        def attempt(address: str, seconds: float) -> tuple[Line, Generator[Line, None, None]]:
            lines = self._lines_from(address, body, max(seconds, self._silence))
            return next(lines), lines

        return self._cluster.call(attempt)

    def _lines_from(self, address: str, body: bytes, seconds: float) -> Generator[Line, None, None]:
        """It never ends by itself, since a proxy may end a cut response as if it were whole."""
        response = self._cluster.transport.open(address, "/v1/export", body, seconds)
        if response.status != 200:
            answer_of(address, response)
        try:
            for text in response:
                yield json.loads(text)
            raise ValueError("the export lacks its last line")
        except (HTTPError, ValueError) as cause:
            self._cluster.suspect(address)
            raise NoAnswerError(address, cause) from cause
        finally:
            release(response)
