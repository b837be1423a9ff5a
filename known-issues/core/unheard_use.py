#!/usr/bin/env python3
"""A replica that is cut off reads a snapshot and dies. The others reclaim it before the lease of that use has ended.

It exits with 1 if the snapshot has expired within the lease. --control leaves the replica in touch until it dies.
"""
import sys, time
import rig
rig.enter_namespace()
LEASE = 10
C = rig.Cluster(4, 1, init=["--max-lag", "30s", "--pin-lease", f"{LEASE}s"])
primary, _, (replica,) = C.roles()
snapshot = rig.ask(primary.http, "PUT", "/v1/listings?id=a&version=1", {"title": "kettle"})[1]["seq"]
time.sleep(1)
assert rig.ask(primary.http, "PUT", "/v1/listings?id=b&version=1", {"title": "mug"})[0] == 200
time.sleep(0.5)
if "--control" not in sys.argv:
    C.cut([replica])
time.sleep(7)
if rig.ask(replica.http, "GET", f"/v1/search?at={snapshot}")[0] != 200:
    rig.cannot("the replica did not serve the snapshot")
used = rig.now()
time.sleep(0.5)
replica.kill()
time.sleep(LEASE - 2.5)
status, answer = rig.ask(primary.http, "GET", f"/v1/search?at={snapshot}")
age = rig.now() - used
print(f"{age:.1f} s after its last use, with a lease of {LEASE} s, the snapshot gets {status} {answer.get('code', '')}")
sys.exit(1 if status == 410 and age < LEASE else 0)
