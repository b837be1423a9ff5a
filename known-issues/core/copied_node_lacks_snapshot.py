#!/usr/bin/env python3
"""R7: a snapshot in use stays readable on every node. A node that has joined by copying is ready, but cannot serve it.

With --control the fourth node joins before the snapshot is taken.
"""
import os
import sys
import time

import rig

rig.enter_namespace()
control = "--control" in sys.argv
C = rig.Cluster(4 if control else 3, coordinators=1, init=["--pin-lease", "4s"], options="-Xmx384m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1")
first = C.nodes[0].http


def put(start):
    batch = rig.lines({"put": {"id": f"a{i}", "title": "kettle"}} for i in range(start, start + 100))
    if rig.ask(first, "POST", "/v1/writes", batch)[0] != 200:
        rig.cannot("a write was refused")


for _ in range(100):  # The start of the log must be gone, so that a new node copies the index.
    rig.ask(first, "POST", "/v1/writes", rig.lines({"put": {"id": f"b{i}", "note": os.urandom(5000).hex()}} for i in range(100)))
time.sleep(10)
put(0)
page = {"q": "kettle", "limit": 5}
page["after"] = rig.ask(first, "POST", "/v1/search", {**page, "fresh": True, "wait_ms": 5000})[1]["next"]
put(100)
late = C.nodes[3] if control else C.add_node()
late.start()
ready, end = 0, rig.now() + 90
while ready < 6:
    if rig.now() > end or rig.ask(first, "POST", "/v1/search", page)[0] != 200:
        rig.cannot("the node did not become ready, or the cursor was lost")
    ready += rig.call(late.http, "GET", "/health/ready")[0] == 200
    time.sleep(0.5)
answers = {node.name: rig.ask(node.http, "POST", "/v1/search", {**page, "wait_ms": 2000}) for node in C.nodes}
for name, (status, answer) in answers.items():
    print(name, status, answer.get("detail", ""))
broken = any(status != 200 for status, _ in answers.values())
print("BROKEN" if broken else "HELD")
sys.exit(int(broken))
