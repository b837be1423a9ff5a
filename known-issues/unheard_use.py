"""A replica that is cut off reads a snapshot and dies. The others reclaim it before the lease of that use has ended.

--control leaves the replica in touch until it dies.
"""
import time

import rig

LEASE = 20


def test(cluster):
    cluster.add_nodes(5)
    cluster.start("--max-lag", "30s", "--pin-lease", f"{LEASE}s")
    (primary,), (replica,) = cluster.with_role("primary"), cluster.with_role("replica")
    snapshot = primary.save([{"put": {"id": "a", "title": "kettle"}}])
    time.sleep(1)
    primary.save([{"put": {"id": "b", "title": "mug"}}])
    time.sleep(0.5)
    if not rig.CONTROL:
        cluster.cut_off(replica)
    time.sleep(LEASE - 3)
    if replica.ask("GET", f"/v1/search?at={snapshot}")[0] != 200:
        raise rig.CannotRun("the replica did not serve the snapshot")
    used = rig.now()
    time.sleep(0.5)
    replica.kill()
    time.sleep(LEASE - 2.5)
    status, answer = primary.ask("GET", f"/v1/search?at={snapshot}")
    age = rig.now() - used
    return (status == 410 and age < LEASE,
            f"{age:.1f} s after its last use, with a lease of {LEASE} s, the snapshot gets {status} {answer.get('code', '')}")


rig.run(test)
