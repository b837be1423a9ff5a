"""Reads a record as one order of changes, and as reads of its prefixes."""

import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from itertools import accumulate
from urllib.parse import parse_qsl, urlsplit

from exchange import Exchange, pack

ROLES = ["search", "export", "write", "admin"]


@dataclass
class Verdict:
    checked: Counter = field(default_factory=Counter)
    broken: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def expect(self, promise: str, holds: bool, exchange: Exchange | None, why: object = "") -> bool:
        """`why` may be a function, which is called only on failure."""
        self.checked[promise] += 1
        if not holds:
            where = exchange and (f"{exchange.sent:.3f}..{exchange.ended:.3f} {exchange.node} {exchange.method} {exchange.path} "
                                  f"{exchange.body[:700]} -> {exchange.status} {exchange.answer[:300]}")
            self.broken[promise].append(f"{why() if callable(why) else why} | {where}")
        return holds

    def add(self, other: "Verdict") -> None:
        self.checked += other.checked
        for promise, cases in other.broken.items():
            self.broken[promise] += cases


@dataclass
class Change:
    """Whatever took a seq. An unanswered batch without a key has none of the optional members."""

    sent: float
    batch: Exchange | None = None
    synonyms: list[dict] | None = None
    schema: dict | None = None


@dataclass
class Read:
    exchange: Exchange
    route: str
    request: dict
    head: dict  # The answer's scalar members, or an export's first line.

    @property
    def snapshot(self) -> int | None:
        return self.head.get("snapshot")


def route_of(exchange: Exchange) -> str:
    path = urlsplit(exchange.path).path
    if path.startswith("/v1/listings/"):
        return "get" if exchange.method == "GET" else "write"
    if path.startswith("/v1/config") and exchange.method != "GET" or path == "/v1/cluster/handover":
        return "admin"
    return "write" if path == "/v1/writes" else path.rpartition("/")[2]


def is_allowed(exchange: Exchange) -> bool:
    needed = {"write": "write", "admin": "admin", "export": "export", "backup": "export"}.get(route_of(exchange), "search")
    return exchange.role in ROLES[ROLES.index(needed) :]


def _parameters(exchange: Exchange) -> dict:
    return {name: value if name == "token" else json.loads(value) for name, value in parse_qsl(urlsplit(exchange.path).query)}


def operations(batch: Exchange) -> list[dict]:
    if batch.path == "/v1/writes":
        return json.loads(b"[" + batch.body.replace(b"\n", b",") + b"]")
    listing_id = urlsplit(batch.path).path.rpartition("/")[2]
    return [{batch.method.lower(): json.loads(batch.body or "{}") | {"id": listing_id}, **_parameters(batch)}]


def _read(exchange: Exchange, route: str) -> Read:
    head = {}
    if route == "export" and exchange.status == 200:
        first, newline, _ = exchange.answer.partition(b"\n")
        head = json.loads(first) if newline else {}
    elif exchange.whole:
        head = {name: value for name, value in exchange.json().items() if not isinstance(value, (list, dict))}
    return Read(exchange, route, json.loads(exchange.body or "{}") | _parameters(exchange), head)


def _single_searches(exchange: Exchange, verdict: Verdict) -> list[Exchange]:
    """A request of several searches promises what as many requests would, all at its one snapshot."""
    terms = json.loads(exchange.body)
    singles = [replace(exchange, packed_body=pack(json.dumps(search | terms).encode())) for search in terms.pop("searches")]
    if not exchange.ok:
        return singles[:1]
    head = exchange.json()
    results = head.pop("results")
    verdict.expect("several searches get a result each", len(results) == len(singles), exchange)
    return [replace(single, packed_answer=pack(json.dumps(result | head).encode())) for single, result in zip(singles, results)]


def _schema_parts(schema: dict, unnamed_analysis: int = 1) -> set[tuple]:
    return {(name, each["type"]) for name, each in schema.get("fields", {}).items()} | {("analysis", schema.get("analysis", unnamed_analysis))}


class History:
    def __init__(self, exchanges: list[Exchange], verdict: Verdict):
        self.exchanges, self.verdict = exchanges, verdict
        self.changes: dict[int, Change] = {}
        self.acknowledged: list[tuple[float, int]] = []  # When, and which seq.
        self.reads: list[Read] = []
        self.seq_of_token: dict[str, int] = {}
        self.receipts_in_doubt: set[str] = set()
        self.failed_preconditions: list[Exchange] = []
        self.gaps: list[int] = []
        by_route = defaultdict(list)
        for exchange in filter(is_allowed, exchanges):
            by_route[route_of(exchange)].append(exchange)
        by_route["search"] += [single for exchange in by_route["searches"] for single in _single_searches(exchange, verdict)]
        for route in ("get", "gets", "search", "export", "config", "synonyms"):
            self.reads += [_read(exchange, route) for exchange in by_route[route]]
        self.reads.sort(key=lambda read: read.exchange.sent)
        self.seq_of_token |= {read.head["token"]: read.snapshot for read in self.reads if "token" in read.head}
        self.first_config = next(read for read in self.reads if read.route == "config" and read.exchange.ok).exchange.json()
        self._add_batches(by_route["write"])
        self._add_configuration(by_route["admin"])
        self.acknowledged.sort()
        self.last_seq = max(*self.changes, *self.seq_of_token.values())
        self.gaps = [seq for seq in range(1, self.last_seq + 1) if seq not in self.changes]
        self.changes |= {seq: Change(sent=0) for seq in self.gaps}
        self.times = [when for when, _ in self.acknowledged]
        self.newest = [0, *accumulate((seq for _, seq in self.acknowledged), max)]
        # The earliest that each snapshot can have existed.
        self.earliest = [0, *accumulate((self.changes[seq].sent for seq in range(1, self.last_seq + 1)), max), float("inf")]

    def newest_possible(self, when: float) -> int:
        return bisect_right(self.earliest, when) - 1

    def acknowledged_before(self, when: float) -> int:
        return self.newest[bisect_left(self.times, when)]

    def _take(self, seq: int, change: Change, evidence: Exchange) -> None:
        self.verdict.expect("a seq is used once", seq not in self.changes, evidence, seq)
        self.changes[seq] = change

    def _acknowledge(self, exchange: Exchange) -> None:
        answer = exchange.json()
        self.acknowledged.append((exchange.ended, answer["seq"]))
        self.seq_of_token[answer["token"]] = answer["seq"]

    def _add_batches(self, writes: list[Exchange]) -> None:
        tries_by_key = defaultdict(list)
        for exchange in writes:
            tries_by_key[exchange.key or id(exchange)].append(exchange)
        for tries in tries_by_key.values():
            first = tries[0]
            own = [each for each in tries if each.packed_body == first.packed_body]
            for each in tries:
                if each.packed_body != first.packed_body and each.status in (200, 422) and each.whole:
                    self.verdict.expect("a key is not reused", each.code == "key_reused", each)
            answered = [each for each in own if each.ok]
            invalid = b'"price": "free"' in first.body
            if invalid:
                self.verdict.expect("one bad line refuses the batch", not answered, first)
            for each in own:
                if each.status in (400, 422) and each.whole:
                    self.verdict.expect("only bad batches are refused for good", invalid and b"line 2" in each.answer, each)
            self.failed_preconditions += [each for each in own if each.code == "precondition_failed"]
            for each in answered:
                self._acknowledge(each)
            for each in answered[1:]:
                self.verdict.expect("a repeat gets the first answer", each.json() == answered[0].json(), each, answered[0].answer)
            if answered:
                could_apply = next(each for each in own if each.code not in ("overloaded", "unavailable", "precondition_failed"))
                self._take(answered[0].json()["seq"], Change(could_apply.sent, batch=answered[0]), answered[0])
            elif first.code in ("overloaded", "unavailable") and len(own) == 1:
                self.verdict.checked["refused batches, whose being applied would leave a gap"] += 1
            elif not first.key:
                self.receipts_in_doubt.add(operations(first)[0]["put"]["id"])
            elif not invalid and own[-1].code != "precondition_failed":
                self.verdict.expect("a repeated batch is answered in the end", False, own[-1])

    def _add_configuration(self, requests: list[Exchange]) -> None:
        """A repeat's answer need not name the seq that a change took, so that comes from the reads."""
        first_sent = {}
        for exchange in requests:
            request = json.loads(exchange.body)
            for part in [str(request["synonyms"])] if "synonyms" in request else _schema_parts(request, unnamed_analysis=3):
                first_sent.setdefault(part, exchange.sent)
            if exchange.ok:
                self._acknowledge(exchange)
        seen = set()
        for read in self.reads:
            since = read.head.get("since") or read.head.get("schema_since")
            if not since or (read.route, since) in seen:
                continue
            seen.add((read.route, since))
            if read.route == "synonyms":
                rules = read.exchange.json()["synonyms"]
                change = Change(first_sent.get(str(rules)), synonyms=rules)
            else:
                schema = read.exchange.json()["schema"]
                sent = [first_sent.get(part) for part in _schema_parts(schema) - _schema_parts(self.first_config["schema"])]
                change = Change(max(sent) if sent and all(sent) else None, schema=schema)
            if self.verdict.expect("configuration is one that was sent", change.sent is not None, read.exchange):
                self._take(since, change, read.exchange)
