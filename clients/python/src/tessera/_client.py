from collections.abc import Callable, Iterable, Mapping, Sequence
from os import PathLike
from threading import Lock
from typing import Any, NamedTuple, Self, TypeVar

from tessera._cluster import NOTHING, Cluster
from tessera._errors import OutcomeUnknownError, RefusedError, TesseraError
from tessera._export import Export, Line
from tessera._process import PerProcess
from tessera._transport import Transport
from tessera._types import Change, Listing, Page, Suggestions, Written
from tessera._writes import Writes, batch_of

T = TypeVar("T")
Request = dict[str, Any]

LONGEST_WRITE_SECONDS = 300
#: That of a token from outside, since tokens are opaque.
UNKNOWN_SEQ = -1
_MARKS_LOCK = PerProcess(Lock)


class _Mark(NamedTuple):
    seq: int
    token: str


def connect(
    *addresses: str,
    key: str | None = None,
    ca: str | PathLike[str] | None = None,
    read_timeout: float = 15,
    write_timeout: float = 60,
    discover: bool = True,
) -> "Client":
    """Starts from the HOST:PORT of any nodes or of a load balancer, and finds the rest unless `discover` is false.

    With an API `key` it speaks HTTPS, and `ca` is a PEM file of the authorities to trust. Each timeout is in seconds,
    and covers all tries.
    """
    if not addresses or any("/" in address for address in addresses):
        raise ValueError("a client needs at least one address, as HOST:PORT")
    if read_timeout <= 0 or not 0 < write_timeout <= LONGEST_WRITE_SECONDS:
        raise ValueError("timeouts are positive, and a write's is up to 300 s, since its key lasts for 600")
    cluster = Cluster(addresses, Transport(key, ca), read_timeout, discover)
    cluster.meet()
    return Client(cluster, Writes(cluster, write_timeout))


class Session:
    """Reads and writes that belong together: each read sees all that the session has written, on whichever node.

    A read takes the members of its HTTP request as keyword arguments.
    """

    def __init__(self, cluster: Cluster, writes: Writes, token: str | None, follows_reads: bool) -> None:
        self._cluster = cluster
        self._writes = writes
        self._follows_reads = follows_reads
        self._mark = _Mark(UNKNOWN_SEQ, token) if token else None

    @property
    def token(self) -> str | None:
        """What `Client.session` needs to go on with this session in another process."""
        mark = self._mark
        return mark.token if mark else None

    def search(self, **request: Any) -> Page:
        page: Page = self._read("/v1/search", request)
        return page

    def search_many(self, searches: Sequence[Mapping[str, Any]], **terms: Any) -> list[Page]:
        """Answers up to 32 searches from one snapshot."""
        answer = self._read("/v1/searches", {**terms, "searches": searches})
        pages: list[Page] = [
            each | {name: answer[name] for name in ("snapshot", "token")} for each in answer["results"]
        ]
        return pages

    def suggest(self, q: str, **request: Any) -> Suggestions:
        """Completes what a shopper has typed."""
        answer: Suggestions = self._read("/v1/suggest", {**request, "q": q})
        return answer

    def get(self, id: str | int, **terms: Any) -> Listing | None:
        """With `fresh=True` it sees every write that was acknowledged before the call, to any client."""
        return next(iter(self.get_many([id], **terms)), None)

    def get_many(self, ids: Sequence[str | int], **terms: Any) -> list[Listing]:
        """Those of up to 1,000 listings that exist, in the order asked and from one snapshot."""
        listings: list[Listing] = self._read("/v1/gets", {**terms, "ids": ids})["listings"]
        return listings

    def export(self, **request: Any) -> Export[Listing]:
        """Streams every match of one snapshot, in rank order."""
        if request.keys() & {"since", "versions", "deleted"}:
            raise ValueError("`changes` takes `since`, and the command `tessera export` keeps versions and deletes")
        return self._export(request, lambda line: line["listing"])

    def changes(self, since: str, **request: Any) -> Export[Change]:
        """Streams what has changed since the export, or the changes, whose token this is."""
        if not since:
            raise ValueError("`changes` needs the token of an export; start a copy with `export`")

        def change(line: Line) -> Change:
            return (
                Change(line["listing"]["id"], line["listing"]) if "listing" in line else Change(line["deleted"], None)
            )

        return self._export({**request, "since": since}, change)

    def put(self, listing: Mapping[str, Any]) -> Written:
        return self.write([{"put": listing}])

    def patch(self, id: str | int, changes: Mapping[str, Any]) -> Written:
        """A value of None removes its field."""
        return self.write([{"patch": {**changes, "id": id}}])

    def delete(self, id: str | int) -> Written:
        return self.write([{"delete": {"id": id}}])

    def write(
        self, operations: Iterable[Mapping[str, Any]], *, key: str | None = None, skip_invalid: bool = False
    ) -> Written:
        """Applies the operations in order, exactly once. They become visible together.

        Under an idempotency `key`, a repeat by any call or process within ten minutes applies nothing. Since one of
        those may have sent the batch, any failure but a refusal of the batch itself raises `OutcomeUnknownError`.
        """
        batch = batch_of(operations, "/v1/writes?invalid=skip" if skip_invalid else "/v1/writes")
        if key is not None:
            self._place_mark(key)
        return self._writes.send(batch, key, self._wrote)

    def dry_run(self, operations: Iterable[Mapping[str, Any]]) -> Written:
        """What the batch would do now, or the refusal that it would get. It changes nothing."""
        return self._writes.dry_run(batch_of(operations, "/v1/writes?dry_run=true"))

    def settle(self, key: str, first_try: float | None = None) -> Written | None:
        """Gives what was written under the key, or None if nothing was and nothing will be.

        For a key of your own, `first_try` is the `time.time()` before its first use. Without that, or ten minutes
        after it, finding no write raises `OutcomeUnknownError`.
        """
        self._place_mark(key)
        written = self._writes.settle(key, first_try)
        if written:
            self._wrote(written)
        return written

    def _read(self, target: str, request: Request) -> Any:
        answer = self._carrying(request, lambda carried: self._cluster.read(target, carried))
        self._saw(request, answer["snapshot"], answer["token"])
        return answer

    def _export(self, request: Request, item_of: Callable[[Line], T]) -> Export[T]:
        export = self._carrying(request, lambda carried: Export(self._cluster, carried, item_of))
        try:
            self._saw(request, export.snapshot, export.token)
        except BaseException:
            export.close()
            raise
        return export

    def _carrying(self, request: Request, send: Callable[[Request], T]) -> T:
        """Members that are None are left out, so that `after=page.get("next")` works."""
        request = {name: value for name, value in request.items() if value is not None}
        held = self._mark
        if held is None or _names_snapshot(request):
            return send(request)
        if "token" in request:
            # A request has one token, so the mark is raised until it stands for both.
            self.search(**NOTHING)
            reached = self._cluster.read("/v1/search", {**NOTHING, "token": request["token"]})
            self._advance(reached["snapshot"], reached["token"])
            return self._carrying({**request, "token": None}, send)
        try:
            return send({**request, "token": held.token})
        except RefusedError as refusal:
            # A token that was lost, or is another cluster's, is reported once and does not bar all reads.
            if refusal.code == "write_lost" or refusal.detail.startswith("token:"):
                if request != NOTHING:
                    self.search(**NOTHING)  # The refusal may mean the token in a cursor, or in `since`.
                    raise
                with _MARKS_LOCK.get():
                    self._mark = None if self._mark is held else self._mark
            raise

    def _saw(self, request: Request, snapshot: int, token: str) -> None:
        if self._follows_reads:
            held = self._mark
            if held and held.seq < snapshot and _names_snapshot(request):
                self.search(**NOTHING)  # That read went without the mark, which may be newer or lost.
            self._advance(snapshot, token)

    def _place_mark(self, key: str) -> None:
        """A key gives its first answer, which may be older than a token from outside."""
        held = self._mark
        if held and held.seq == UNKNOWN_SEQ:
            try:
                self.search(**NOTHING)
            except TesseraError as failure:
                raise OutcomeUnknownError(key) from failure

    def _wrote(self, written: Written) -> None:
        self._advance(written["seq"], written["token"])

    def _advance(self, seq: int, token: str) -> None:
        with _MARKS_LOCK.get():
            if self._mark is None or self._mark.seq < seq:
                self._mark = _Mark(seq, token)


class Client(Session):
    """A client of a whole cluster. Make one with `connect`, and share it among threads and forked processes."""

    def __init__(self, cluster: Cluster, writes: Writes) -> None:
        # If it followed its reads, every thread would wait for the newest snapshot that any had seen.
        super().__init__(cluster, writes, None, follows_reads=False)

    def session(self, token: str | None = None) -> Session:
        """A session for one user, whose reads also never go back in time. It can go on from any token."""
        return Session(self._cluster, self._writes, token, follows_reads=True)

    def close(self) -> None:
        self._cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _names_snapshot(request: Mapping[str, Any]) -> bool:
    searches = [request, *request.get("searches", [])]
    return request.get("at") is not None or any(each.get("after") and not each.get("newest") for each in searches)
