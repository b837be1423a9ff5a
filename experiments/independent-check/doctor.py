#!/usr/bin/env python3
"""Plants one violation at a time in a sound record, and exits with 1 unless the checker names each."""

import argparse
import gc
import json
import multiprocessing
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

from check import judge
from contents import Replay
from exchange import Exchange, load, pack
from history import History, Read, Verdict
from timing import Timing
from workload import COUNTERS

# These reach the workers by fork.
_exchanges: list[Exchange]
_plants: list[tuple]


def answering(exchange: Exchange, **members) -> Exchange:
    return replace(exchange, packed_answer=pack(json.dumps(exchange.json() | members).encode()))


def streaming(exchange: Exchange, lines: list[dict]) -> Exchange:
    return replace(exchange, packed_answer=pack("".join(json.dumps(line) + "\n" for line in lines).encode()))


def refused(exchange: Exchange, status: int, code: str) -> Exchange:
    problem = {"status": status, "code": code, "detail": "", "retryable": status in (429, 503, 504)}
    return replace(exchange, status=status, packed_answer=pack(json.dumps(problem).encode()))


def plants(history: History):
    """Yields what is planted, the promise that it breaks, a true exchange, and what takes its place."""

    def read(route: str, suits) -> Read:
        return next(each for each in reversed(history.reads) if each.route == route and each.exchange.ok and suits(each))

    def later(exchange: Exchange, seconds: float) -> Exchange:
        return replace(exchange, sent=exchange.sent + seconds, ended=exchange.ended + seconds, connection="another")

    early = history.last_seq // 3
    batches = [change.batch for _, change in sorted(history.changes.items()) if change.batch]
    tries = [each for each in history.exchanges if each.key]
    tries_of = Counter(each.key for each in tries)
    once = [each for each in batches[early:] if tries_of[each.key] == 1]

    true = read("get", lambda each: True).exchange
    yield "a wrong price", "a get is exact", true, answering(true, listing=true.json()["listing"] | {"price": -1})
    true = next(each.exchange for each in history.reads if each.exchange.code == "not_found")
    yield "a deleted listing", "a get is exact", true, replace(answering(true, listing={"id": "p1"}), status=200)

    true = read("search", lambda each: each.exchange.path == "/v1/search" and "next" not in each.head and len(each.exchange.json()["hits"]) > 3).exchange
    hits = true.json()["hits"]
    yield "a duplicate hit", "a search is exact", true, answering(true, hits=hits + hits[-1:])
    yield "two hits swapped", "a search is exact", true, answering(true, hits=[hits[1], hits[0], *hits[2:]])
    true = read("search", lambda each: each.exchange.path == "/v1/search" and each.exchange.json().get("facets", {}).get("tags")).exchange
    facets = true.json()["facets"]
    facets["tags"][0]["count"] += 1
    yield "a facet one too high", "a search is exact", true, answering(true, facets=facets)

    true = next(each for each in history.exchanges if each.path == "/v1/searches" and each.ok and b'"next"' not in each.answer)
    *results, last = true.json()["results"]
    yield "one of several searches left out", "several searches get a result each", true, answering(true, results=results)
    yield "one of several searches wrong", "a search is exact", true, answering(true, results=[*results, last | {"total": {"value": -1}}])

    def page(member: str) -> Exchange:
        return read("search", lambda each: each.exchange.path == "/v1/search" and {member, "after"} <= each.request.keys()
                    and "newest" not in each.request and len(each.exchange.json()["hits"]) > 3).exchange

    for member in ("distinct", "scores"):
        true = page(member)
        before = next(each.exchange for each in history.reads if each.head.get("next") == json.loads(true.body)["after"])
        repeated = before.json().get("results", [before.json()])[0]["hits"][-1]
        yield f"a hit of the page before, with {member}", "a search is exact", true, answering(true, hits=[repeated, *true.json()["hits"][1:]])
    true = read("gets", lambda each: each.request["ids"] == COUNTERS).exchange
    first, *rest = true.json()["listings"]
    yield "half of a transfer", "counters keep their sum", true, answering(true, listings=[first | {"stock": first["stock"] + 1}, *rest])
    yield "gets out of order", "many gets are exact", true, answering(true, listings=[*rest, first])

    true = next(each for each in once if each.body.startswith(b'{"delete_where": {"seller": "lot"}'))
    half = replace(true, packed_body=pack(true.body.replace(b'"lot"', b'"lot", "boxed": false')))
    yield "a delete by filter of other listings than it selects", "an export is exact", true, half
    yield "a wrong count of a delete by filter", "missing, stale and matched are exact", true, answering(true, matched=[1])
    true = next(each for each in once if b'"if": {"price"' in each.body)
    yield "a compare-and-set that lost", "a precondition holds", true, replace(true, packed_body=pack(true.body.replace(b'"if": {"price": ', b'"if": {"price": 1')))
    true = next(each for each in history.failed_preconditions if b'"gte"' in each.body and tries_of[each.key] == 1)
    yield "a 412 without cause", "a 412 has a committed cause", true, replace(true, packed_body=pack(true.body.replace(b'"gte": ', b'"gte": -9')))

    true = read("export", lambda each: "q" in each.request and len(each.exchange.lines()) > 9).exchange
    *lines, done = true.lines()
    yield "a gap in an export", "an export is exact", true, streaming(true, [*lines[:3], *lines[4:], done | {"count": done["count"] - 1}])
    yield "a cut export that looks whole", "an export has cursors, and looks whole only if it is", true, streaming(true, lines[:5])

    true = read("get", lambda each: "token" in each.request).exchange
    yield "a token ignored", "a token is honoured", true, answering(true, snapshot=1)
    true = read("get", lambda each: each.request.get("fresh") and each.snapshot < early).exchange
    yield "a fresh read 2 s old", "fresh sees every acknowledged write", true, later(true, 2)
    plain = read("get", lambda each: not each.request and each.snapshot < early)
    true = plain.exchange
    yield "a read 9 s old", "lag is bounded", true, later(true, 9)
    yield "a read before its writes", "no read sees the future", true, later(true, -2)
    yield "a node going back", "a node never goes back", true, answering(true, snapshot=plain.snapshot // 2)
    pinned = read("get", lambda each: each.request.get("at", 0) > history.last_seq - 500)
    true = pinned.exchange
    yield "another snapshot than `at`", "at and cursors keep their snapshot", true, answering(true, snapshot=pinned.snapshot - 1)
    yield "an early expiry", "a snapshot outlasts its lease", true, refused(true, 410, "snapshot_expired")
    yield "a lost write", "a refusal is one that is documented", true, refused(true, 410, "write_lost")

    tokens_used = {read.request.get("token") for read in history.reads}
    true = next(each for each in once if each.json()["token"] not in tokens_used)
    yield "a refused batch applied", "every seq is one batch", true, refused(true, 503, "unavailable")
    yield "a seq given twice", "a seq is used once", true, answering(true, seq=once[1].json()["seq"])
    yield "a batch ordered before older ones", "seqs follow real time", true, later(true, 5)
    true = next(each for each in once if each.json().get("stale"))
    yield "a late update applied", "missing, stale and matched are exact", true, answering(true, stale=[])
    firsts = set(map(id, batches))
    true = next(each for each in tries if each.ok and id(each) not in firsts)
    yield "a repeat applied again", "a repeat gets the first answer", true, answering(true, seq=history.last_seq)
    true = next(each for each in tries if each.code == "key_reused")
    yield "a key reused", "a key is not reused", true, replace(true, status=200, packed_answer=once[0].packed_answer)
    true = next(each for each in history.exchanges if each.status == 403)
    yield "a role ignored", "a key allows only its role", true, replace(true, status=200)
    true = read("synonyms", lambda each: True).exchange
    yield "old synonyms", "synonyms change at one snapshot", true, answering(true, since=0, synonyms=[])
    true = read("config", lambda each: each.exchange.json()["reindex"]).exchange
    yield "a re-index in force early", "the schema changes at one snapshot", true, answering(true, schema=true.json()["reindex"]["schema"])
    true = read("config", lambda each: each.head["schema_since"]).exchange
    yield "an old schema", "the schema changes at one snapshot", true, answering(true, schema_since=0, schema={"fields": {}})


def _is_caught(index: int) -> bool:
    """To save time, it first compares only the reads of the doctored exchange's client, and the last exports."""
    what, promise, true, false = _plants[index]
    verdict = Verdict()
    history = History([false if each is true else each for each in _exchanges], verdict)
    Timing(history, verdict).run()
    for reads in ([read for read in history.reads if read.exchange.client in (true.client, "main")], history.reads):
        if promise not in verdict.broken:
            verdict.add(Replay(history).run(reads, judge_writes=True))
    print("caught" if promise in verdict.broken else "MISSED", what, list(verdict.broken), sep=": ", flush=True)
    return promise in verdict.broken


def main() -> None:
    global _exchanges, _plants
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a short one, since it is checked once for each plant")
    parser.add_argument("--processes", type=int, default=2)
    options = parser.parse_args()
    gc.disable()
    _exchanges = load(options.record)
    verdict, history = judge(_exchanges, options.processes)
    if verdict.broken:
        sys.exit("the record is not sound")
    _plants = list(plants(history))
    with multiprocessing.get_context("fork").Pool(options.processes, maxtasksperchild=1) as pool:
        sys.exit(0 if all(pool.map(_is_caught, range(len(_plants)), chunksize=1)) else 1)


if __name__ == "__main__":
    main()
