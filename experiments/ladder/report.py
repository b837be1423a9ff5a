#!/usr/bin/env python3
"""Sums up a run of ladder.py. The arguments are every machine's --out."""
import csv
import json
import re
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path
from statistics import median

from timetable import END, FAILOVER, FLAT_OUT, QUIET, RESTART, STEADY, TENTH

COLUMNS = "second ticks c1 c2 c3 sent_kb sockets served refused role serving lag_ms oldest".split()
PHASES = {"start": (0, 30), "steady": (STEADY, FLAT_OUT - 1), "flat out": (FLAT_OUT + 1, FAILOVER - 6),
          "failover": (FAILOVER, TENTH - 1), "tenth": (TENTH, QUIET - 1), "restart": (RESTART + 1, END - 11)}


class Machine:
    def __init__(self, out):
        self.out = out
        with open(out / "seconds.csv") as seconds:
            self.rows = [{name: value if name == "role" else int(value) for name, value in zip(COLUMNS, row)}
                         for row in csv.reader(seconds) if len(row) == len(COLUMNS)]
        self.events = [json.loads(line) for line in self.read("events.jsonl").splitlines()]

    def read(self, name):
        return (self.out / name).read_text() if (self.out / name).exists() else ""

    def during(self, first, last):
        return [row for row in self.rows if first <= row["second"] <= last]

    def rate(self, column, first, last):
        rows = self.during(first, last)
        return (rows[-1][column] - rows[0][column]) / (rows[-1]["second"] - rows[0]["second"]) if rows[1:] else 0

    def noted(self, event):
        return [noted for noted in self.events if noted["event"] == event]

    def serves_from(self, second):
        return next((row["second"] - second for row in self.during(second + 2, 999) if row["serving"]), float("inf"))


machines = [Machine(Path(out)) for out in sys.argv[1:]]
driver = next(machine for machine in machines if machine.noted("driver"))
nodes = [machine for machine in machines if machine is not driver]
driven_from = next(noted["at"] - 20 for noted in driver.noted("driver") if " 20 s:" in noted["line"])
with open(next(driver.out.glob("tessera-?.csv"))) as timeline:
    driven = [{name: float(value or 0) for name, value in row.items()} for row in csv.DictReader(timeline)]
start = int(driver.read("start"))


def moves(first, last):
    stamps = (stamp for node in nodes for stamp in re.findall(r"^(\S+) INFO Replica - Following", node.read("node.log"), re.M))
    seconds = [datetime.fromisoformat(stamp.replace("Z", "+00:00")).timestamp() - start for stamp in stamps]
    return [second - first for second in seconds if first <= second < last + 1]


def report(name, first, last):
    print(f"{name}, {first} to {last} s")
    leader = max(nodes, key=lambda node: sum(row["role"] == "p" for row in node.during(first, last)))
    rows = leader.during(first, last)
    if not rows:
        return
    print(f"  primary {leader.out}: {leader.rate('ticks', first, last) / 100:.3f} cores,",
          f"{leader.rate('sent_kb', first, last):.0f} kB/s out, at most {max(row['sockets'] for row in rows)} sockets")
    print("  coordinators' cores:", *(f"{driver.rate(c, first, last) / 100:.3f}" for c in ("c1", "c2", "c3")),
          f"with at most {max(row['sockets'] for row in driver.during(first, last))} sockets")
    served, refused = ([node.rate(column, first, last) for node in nodes] for column in ("served", "refused"))
    searched = [rate for rate in served if rate] or [0]
    print(f"  searches/s: {sum(served):.0f} on {len(searched)} nodes, mean {sum(served) / len(searched):.0f},",
          f"median {median(searched):.0f}, least {min(searched):.0f}; refused {sum(refused) * (last - first):.0f} in all")
    moved = moves(first, last)
    print(f"  {len(moved)} changes of parent, the last after {max(moved, default=0):.1f} s")
    if seconds := [row for row in driven if first <= driven_from + row["second"] <= last + 1]:
        worst = [row["searchable_max_ms"] for row in seconds]
        print(f"  searchable on the worst replica: {median(worst):.0f} ms in the median second, {max(worst):.0f} at most;",
              f"longest ack p99 of a second {max(row['ack_p99_ms'] for row in seconds):.0f} ms")
        print("  by second:", *(f"{value:.0f}" for value in worst))


print(len(machines), "nodes")
for name, (first, last) in PHASES.items():
    report(name, first, last)
for name, second in ("start", 0), ("restart", RESTART):
    waits = [node.serves_from(second) for node in nodes]
    print(f"serving after the {name}: median {median(waits)} s, all {max(waits)} s")
for event in "before", "after":
    print("contents", event, "the restart:", Counter(
        str({**noted, "at": 0}) for machine in machines for noted in machine.noted(event)))
leader = max(nodes, key=lambda node: sum(row["role"] == "p" for row in node.during(STEADY, FLAT_OUT)))
print("oldest snapshot:", *(f"{row['second']}:{row['oldest']}" for row in leader.during(STEADY + 5, FLAT_OUT + 5)))
for noted in driver.events:
    if not re.search(r" s: |^(browse|faceted|filtered|get|keywords|sorted)", noted.get("line", "")):
        print(noted["at"], noted.get("line", noted))
