#!/usr/bin/env python3
"""Checks a record against the promises. Exits with 1 if any is broken."""

import argparse
import gc
import multiprocessing
import sys
import zlib
from collections import Counter
from itertools import pairwise
from pathlib import Path

import ballast
from contents import Replay
from exchange import Exchange, load
from history import History, Verdict, route_of
from timing import Timing, gaps

_history: History  # Reaches the workers by fork.


def _replay_share(share: int, shares: int) -> Verdict:
    """A client's reads stay together, since its cursors lead from one to the next."""
    reads = [read for read in _history.reads if zlib.crc32(read.exchange.client.encode()) % shares == share]
    return Replay(_history).run(reads, judge_writes=share == 0)


def judge(exchanges: list[Exchange], processes: int) -> tuple[Verdict, History]:
    global _history
    verdict = Verdict()
    _history = History(exchanges, verdict)
    Timing(_history, verdict).run()
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        for share in pool.starmap(_replay_share, [(share, processes) for share in range(processes)]):
            verdict.add(share)
    return verdict, _history


def _size(batch: Exchange) -> int:
    return ballast.BATCH if batch.body == ballast.STAND_IN else batch.body.count(b"\n") + 1


def describe(history: History) -> None:
    exchanges = history.exchanges
    batches = [change.batch for change in history.changes.values() if change.batch]
    statuses = [each.json() for each in exchanges if each.path == "/v1/status" and each.ok]
    newest_reads = [read for read in history.reads if read.snapshot and not read.request.keys() & {"at", "after"}]
    loaded, audited = (min(each.sent for each in exchanges if not each.client.endswith("main")), max(batch.ended for batch in batches))
    updates = sum(_size(batch) for batch in batches if batch.sent > loaded)
    print(f"{audited - loaded:.0f} s, {len(exchanges):,} requests, {history.last_seq:,} seqs, {updates:,} updates, {updates / (audited - loaded):,.0f} a second")
    print(f"{len(history.receipts_in_doubt)} batches without a key or an answer, of which {len(history.gaps)} took a seq")
    schemas = [change.schema for _, change in sorted(history.changes.items()) if change.schema]
    retyped = sum(old["fields"].get("weight") != new["fields"].get("weight") for old, new in pairwise(schemas))
    print(f"{len(schemas)} new schemas, of which {retyped} changed a field's type")
    print(f"epoch {max(each['epoch'] for each in statuses)}; up to {max(each['merges'] for each in statuses):,} merges in one process")
    print(f"longest gap in writes {max(gaps([batch.ended for batch in batches if batch.ended > loaded])):.1f} s, in reads "
          f"{max(gaps([read.exchange.ended for read in newest_reads if read.exchange.ended < audited])):.1f} s")
    uses = [each.json().get("index_memory_use_bytes", {}) for each in exchanges if each.path == "/v1/storage" and each.ok]
    for cache in ("listing_cache", "block_cache"):
        print(f"the {cache} was in use in {sum(use.get(cache, 0) > 0 for use in uses)} of {len(uses)} looks at a node")
    codes = Counter((route_of(each), each.code) for each in exchanges)
    for route in ("write", "get", "gets", "search", "searches", "export"):
        print(f"{route}:", ", ".join(f"{code} {count:,}" for (other, code), count in codes.most_common() if other == route))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    gc.disable()
    verdict, history = judge(load(options.record), options.processes)
    describe(history)
    print(f"{'checked':>12} {'broken':>7}")
    for promise, count in sorted(verdict.checked.items()):
        print(f"{count:12,} {len(verdict.broken.get(promise, ())):7,}  {promise}")
    for promise, cases in verdict.broken.items():
        for case in cases[:4]:
            print(f"\nBROKEN: {promise}: {case}")
    sys.exit(1 if verdict.broken else 0)


if __name__ == "__main__":
    main()
