#!/usr/bin/env python3
"""Runs clients against a new, empty cluster with secrets, and records them until RECORD/stop exists."""

import argparse
import multiprocessing
import random
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import ballast
import clients
import conditional
import workload
from caller import Caller, Target
from exchange import Tape

BATCH = 200
FLOODERS = 32


def repeat(round_of, caller: Caller, period: float, stop: Path, most_owed: float) -> None:
    """Makes up for `most_owed` seconds of rounds that were held up."""
    due = time.monotonic()
    while not stop.exists():
        due = max(due, time.monotonic() - most_owed) + period * random.uniform(0.5, 1.5)
        round_of(caller)
        while (left := due - time.monotonic()) > 0 and not stop.exists():
            time.sleep(min(left, 1))


def run_clients(name: str, plan: list[tuple], options: argparse.Namespace, target: Target, most_owed=0) -> None:
    """The plan has each client's round, the seconds between rounds, and the node that it keeps to."""
    tape, stop = Tape(options.record / f"{name}.tape"), options.record / "stop"
    threads = [threading.Thread(target=repeat, args=(round_of, Caller(f"{name}.{n}", target, tape, home), period, stop, most_owed))
               for n, (round_of, period, home) in enumerate(plan)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def run_ballast(options: argparse.Namespace, target: Target) -> None:
    flooder = partial(clients.flood, listings=options.ballast_listings), FLOODERS * ballast.BATCH / options.ballast_updates, None
    run_clients("ballast", FLOODERS * [flooder], options, target, most_owed=30)


def run_process(index: int, options: argparse.Namespace, target: Target) -> None:
    random.seed()
    buyer = partial(clients.buyer, listings=options.listings)
    feed = partial(clients.feed, listings=options.listings, size=BATCH)
    plan = 3 * [(feed, 3 * BATCH * options.processes / options.updates, None)]
    plan += 3 * [(clients.seller, 0.1, None), (clients.shopper, 0.2, None)]
    plan += [(buyer, 0.03, None), (clients.repeater, 0.2, None), (clients.exporter, 2, None)]
    plan += [(clients.typist, 2, None)]
    if not options.either_release:
        plan += [(clients.page_of_searches, 0.7, None), (partial(clients.basket, listings=options.listings), 0.2, None)]
        plan += 2 * [(conditional.trader, 0.1, None), (conditional.repricer, 0.1, None), (conditional.claimant, 0.5, None)]
        plan += [(conditional.bookkeeper, 0.1, None), (conditional.shopkeeper, 0.3, None)]
        plan += [(conditional.trader, 0.2, node) for node in target.nodes[index :: options.processes]]
        plan += [(conditional.wholesaler, 12, None), (clients.reindexer, 25, None)] if index == 0 else []
    for node in target.nodes[index :: options.processes]:
        plan += [(buyer, 0.02, node), (clients.seller, 0.1, node), (clients.careless_seller, 0.05, node)]
        plan += [(clients.watcher, 1, node)]
    if index == 0:
        plan += [(clients.synonym_editor, 4, None), (partial(clients.schema_editor, fields=options.fields), 45, None), (clients.intruder, 0.3, None)]
    elif index <= 2:
        plan += [(partial(clients.slow_exporter, listings=options.listings), 30, None)]
    run_clients(str(index), plan, options, target)


def read_target(options: argparse.Namespace) -> Target:
    def secrets(verb: str, *rest: str) -> str:
        return subprocess.check_output([options.tessera, "secrets", verb, options.secrets, *rest], text=True).strip()

    ca = options.record / "ca.pem"
    ca.write_text(secrets("ca"))
    return Target(options.nodes.split(","), str(ca), {role: secrets("key", role) for role in ("search", "export", "write", "admin")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a new directory")
    parser.add_argument("--nodes", required=True, help="HOST:PORT,...")
    parser.add_argument("--secrets", required=True)
    parser.add_argument("--tessera", required=True, help="the path of bin/tessera")
    parser.add_argument("--listings", type=int, default=60_000)
    parser.add_argument("--updates", type=int, default=4_000, help="a second")
    parser.add_argument("--ballast-listings", type=int, default=0, help="in steps of 100,000; only their batches' seqs are checked")
    parser.add_argument("--ballast-updates", type=int, default=60_000, help="a second")
    parser.add_argument("--fields", type=int, default=8, help="how many to add to the schema, up to 8")
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--either-release", action="store_true", help="ask only what the last release answers alike")
    options = parser.parse_args()
    workload.either_release = options.either_release
    options.record.mkdir(parents=True)
    sys.setswitchinterval(0.001)
    target = read_target(options)
    caller = Caller("main", target, Tape(options.record / "main.tape"))
    clients.configuration(caller, "/v1/config")
    if not options.either_release:
        clients.add_own_fields(caller)
        conditional.load_counters(caller)
    for first in range(0, options.listings, 2_000):
        clients.load(caller, range(first, min(first + 2_000, options.listings)))
    processes = [multiprocessing.Process(target=run_process, args=(n, options, target)) for n in range(options.processes)]
    if options.ballast_listings:
        ballast.templates(options.ballast_listings)
        loader = Caller("ballast-main", target, caller.tape)
        for batch in ballast.first_load(options.ballast_listings):
            clients.write(loader, "POST", "/v1/writes", batch, may_give_up=False)
        clients.acknowledged.clear()
        processes.append(multiprocessing.Process(target=run_ballast, args=(options, target)))
    (options.record / "loaded").touch()
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    clients.auditor(caller)


if __name__ == "__main__":
    main()
