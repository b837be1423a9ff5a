"""Whether each request was answered from a snapshot that it could be, or refused as it could be."""

from bisect import bisect_left
from itertools import accumulate, pairwise

from clients import LAST_EXPORT
from exchange import Exchange
from history import ROLES, History, Read, Verdict, is_allowed, route_of

STATUS = {"invalid_request": 400, "unauthorized": 401, "forbidden": 403, "not_found": 404, "snapshot_expired": 410,
          "precondition_failed": 412, "key_reused": 422, "overloaded": 429, "too_stale": 503, "lagging": 503, "unavailable": 503, "outcome_unknown": 504}


class Timing:
    def __init__(self, history: History, verdict: Verdict):
        self.history, self.expect = history, verdict.expect
        limits = history.first_config["limits"]
        self.max_lag, self.pin_lease, self.max_pin_age = (limits[name + "_ms"] / 1000 for name in ("max_lag", "pin_lease", "max_pin_age"))
        self.times, self.newest, self.earliest = history.times, history.newest, history.earliest
        self.acknowledged_before = history.acknowledged_before
        # Up to each acknowledgement, the time for which there has been a primary that could commit.
        self.served = [0, *accumulate(gap if gap < 0.5 else 0 for gap in gaps(self.times))]
        self.named = {read.snapshot for read in history.reads}
        self.snapshot_of_cursor: dict[str, int] = {}
        self.newest_on_connection: dict[str, int] = {}

    def run(self) -> None:
        for exchange in self.history.exchanges:
            self._refusal(exchange)
        for seq, change in self.history.changes.items():
            if change.sent:
                self.expect("seqs follow real time", seq > self.acknowledged_before(change.sent), change.batch, seq)
        for read in self.history.reads:
            if read.snapshot is None:
                self._refused_read(read)
            else:
                self._answered_read(read)
        last = {read.exchange.node: read for read in self.history.reads if read.route == "export"}
        for node in {exchange.node for exchange in self.history.exchanges}:
            whole = node in last and last[node].request == LAST_EXPORT and last[node].exchange.ok
            self.expect("every node serves everything in the end", whole, None, node)

    def _refusal(self, exchange: Exchange) -> None:
        if not is_allowed(exchange):
            if exchange.status:
                self.expect("a key allows only its role", exchange.status == (403 if exchange.role in ROLES else 401), exchange)
        elif exchange.whole and exchange.status != 200:
            problem = exchange.json()
            right = STATUS.get(exchange.code) == exchange.status == problem["status"] and exchange.status not in (401, 403)
            right &= problem["retryable"] == (exchange.status in (429, 503, 504))
            right &= exchange.status != 400 or route_of(exchange) != "admin"
            self.expect("a refusal is one that is documented", right, exchange)

    def _asked_for(self, read: Read) -> int | None:
        if "after" in read.request and not read.request.get("newest"):
            return self.snapshot_of_cursor[read.request["after"]]
        return read.request.get("at")

    def _answered_read(self, read: Read) -> None:
        exchange, request, snapshot = read.exchange, read.request, read.snapshot
        self.expect("no read sees the future", self.earliest[snapshot] <= exchange.ended, exchange)
        if "token" in request:
            self.expect("a token is honoured", snapshot >= self.history.seq_of_token[request["token"]], exchange)
        if (asked_for := self._asked_for(read)) is not None:
            self.expect("at and cursors keep their snapshot", snapshot == asked_for, exchange)
            self._not_yet_reclaimed(snapshot, exchange)
        else:
            known = self.acknowledged_before(exchange.sent - self.max_lag)
            self.expect("lag is bounded", snapshot >= known, exchange, known)
            if request.get("fresh"):
                known = self.acknowledged_before(exchange.sent)
                self.expect("fresh sees every acknowledged write", snapshot >= known, exchange, known)
            known = max(self.newest_on_connection.get(exchange.connection, 0), self.snapshot_of_cursor.get(request.get("after"), 0))
            self.expect("a node never goes back", snapshot >= known, exchange, known)
            self.newest_on_connection[exchange.connection] = snapshot
        if "next" in read.head:
            self.snapshot_of_cursor[read.head["next"]] = snapshot
        if read.route == "export":
            lines = exchange.lines()
            self.snapshot_of_cursor |= {line["cursor"]: snapshot for line in lines if "cursor" in line}
            if code := lines[-1].get("error", {}).get("code"):
                self.expect("a refusal is one that is documented", code in STATUS, exchange, lines[-1])
                if code == "snapshot_expired":
                    self._expired(snapshot, exchange)

    def _refused_read(self, read: Read) -> None:
        exchange, asked_for = read.exchange, self._asked_for(read)
        if exchange.code == "snapshot_expired":
            # With none asked for, it was the node's newest, which it may have been holding through a pause.
            self._expired(self.acknowledged_before(exchange.sent - self.max_lag) if asked_for is None else asked_for, exchange)
        elif exchange.code == "invalid_request" and read.request.get("newest"):
            since = range(self.snapshot_of_cursor[read.request["after"]] + 1, self.history.newest_possible(exchange.ended) + 1)
            self.expect("only a new schema ends a cursor", any(self.history.changes[seq].schema for seq in since), exchange)
        elif exchange.code == "invalid_request" and "extra" not in read.head["detail"]:
            self.expect("only a seq that names no snapshot is invalid", asked_for is not None and asked_for not in self.named, exchange)
        elif exchange.code == "not_found":
            self.expect("a refusal is one that is documented", False, exchange, "no snapshot")

    def _not_yet_reclaimed(self, snapshot: int, exchange: Exchange) -> None:
        replaced, asked = bisect_left(self.newest, snapshot + 1) - 1, bisect_left(self.times, exchange.sent) - 1
        if replaced <= asked:
            age = self.served[asked] - self.served[replaced]
            self.expect("old snapshots are reclaimed", age < self.max_pin_age + 2 * self.max_lag, exchange, age)

    def _expired(self, snapshot: int, exchange: Exchange) -> None:
        age = exchange.ended - self.earliest[snapshot + 1]
        self.expect("a snapshot outlasts its lease", age >= self.pin_lease, exchange, f"replaced {age:.1f} s before, at most")


def gaps(times: list[float]) -> list[float]:
    return [later - earlier for earlier, later in pairwise(sorted(times))]
