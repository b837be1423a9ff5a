#!/usr/bin/env python3
"""The same versioned operations end in another state when they arrive out of order. `--control` sends them in order."""

import sys
import time

import rig
from rig import ask, lines

cluster = rig.Cluster(nodes=3, coordinators=1, init=["--keep-deletes", "1s"], options="-Xmx512m -XX:ActiveProcessorCount=2")
port, wrong = cluster.nodes[0].http, []
CASES = {  # The operations in the order of their versions, the order of arrival, and the end that the versions call for.
    "a patch overtakes its put": ([{"put": {"id": "a", "price": 10}}, {"patch": {"id": "a", "price": 8}}], [1, 0], {"id": "a", "price": 8}),
    "an add overtakes another": ([{"put": {"id": "b", "stock": 9}}, *[{"patch": {"id": "b"}, "add": {"stock": -1}}] * 2], [0, 2, 1], {"id": "b", "stock": 7}),
    "a put comes after --keep-deletes": ([{"put": {"id": "c"}}, {"delete": {"id": "c"}}], [1, 0], None),
    "a patch overtakes the put that relists": (
        [{"put": {"id": "d", "price": 1}}, {"delete": {"id": "d"}}, {"put": {"id": "d", "price": 2}}, {"patch": {"id": "d", "price": 3}}], [0, 1, 3, 2], {"id": "d", "price": 3}),
}
for (name, (operations, order, wanted)), id in zip(CASES.items(), "abcd"):
    for i in sorted(order) if "--control" in sys.argv else order:
        status, answer = ask(port, "POST", "/v1/writes", lines([{**operations[i], "version": i + 1}]))
        status == 200 or rig.cannot(answer)
        time.sleep(3 if id == "c" else 0)
    got = ask(port, "GET", f"/v1/listings/{id}?fresh=true&wait_ms=5000")[1].get("listing")
    print(f"{name}: wanted {wanted}, got {got}")
    wrong += [name] * (got != wanted)
print(f"BUG: in {len(wrong)} of {len(CASES)} cases an older operation won over a newer, acknowledged one" if wrong else "OK: the newest operation won in each case")
sys.exit(1 if wrong else 0)
