#!/usr/bin/env python3
"""A page that is served just as its snapshot's lease ends does not renew the lease: the next page, 1 s later, gets 410 on every node.

No fault. The lease is 3 s here, to be quick. Each round reads a second page a little later than the last round did, and then a third.
`--control` reads the second page well inside the lease.
"""

import sys
import threading
import time

import rig
from rig import ask, lines, now

LEASE = 3
cluster = rig.Cluster(nodes=3, coordinators=1, init=["--pin-lease", f"{LEASE}s"], options="-Xmx256m -XX:ActiveProcessorCount=2")
primary, (standby, _), _ = cluster.roles()
ask(primary.http, "POST", "/v1/writes", lines({"put": {"id": f"a{i}", "title": "kettle"}} for i in range(100)))[0] == 200 or rig.cannot("no write")


def page(node, **more):
    return ask(node.http, "POST", "/v1/search", {"q": "kettle", "limit": 10, **more}, timeout=5)


time.sleep(LEASE + 2)
low, high = LEASE + 0.9, LEASE + 1.7
for turn in range(4 if "--control" in sys.argv else 20):
    pause = LEASE - 1 if "--control" in sys.argv else (low + high) / 2 + (0.04 * (turn % 5 - 2) if turn > 3 else 0)
    status, first = page(standby, fresh=True, wait_ms=5000)
    status == 200 or rig.cannot(f"the first page got {first}")
    ask(primary.http, "PUT", "/v1/listings/other", {"stock": turn})
    time.sleep(pause)
    used = now()
    status, second = page(standby, after=first["next"])
    if status == 410:
        high = pause if turn <= 3 else high
        print(f"page 2 after {pause:.2f} s: 410, as allowed")
        continue
    status == 200 or rig.cannot(f"the second page got {second}")
    low = pause if turn <= 3 else low
    time.sleep(1)
    answers = [page(node, after=second["next"]) for node in cluster.nodes]
    print(f"page 2 after {pause:.2f} s: 200; page 3, {now() - used:.1f} s later:", [answer.get("code", status) for status, answer in answers])
    if any(status == 410 for status, _ in answers) and now() - used < LEASE:
        print(f"BUG: the snapshot was reclaimed {now() - used:.1f} s after a use, with a lease of {LEASE} s")
        sys.exit(1)
print("OK: every cursor went on")
