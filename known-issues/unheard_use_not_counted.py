"""A replica that is cut off reads a snapshot and dies. The others reclaim it before the lease of that use has ended.

--control leaves the replica in touch until it dies.
"""
import time

from rig import CONTROL, CannotTell, main

LEASE = 20


def test(c):
    primary, *standbys, replica = c.plain(5, "--max-lag", "30s", "--pin-lease", f"{LEASE}s")
    snapshot = c.write(primary, [{"put": {"id": "a", "title": "kettle"}}])["seq"]
    time.sleep(1)
    c.write(primary, [{"put": {"id": "b", "title": "mug"}}])
    time.sleep(0.5)
    if not CONTROL:
        c.cut([replica], [primary, *standbys, *c.zs])
    time.sleep(LEASE - 3)
    if c.call(replica, "GET", f"/v1/search?at={snapshot}")[0] != 200:
        raise CannotTell("the replica did not serve the snapshot")
    used = time.monotonic()
    time.sleep(0.5)
    c.kill(replica)
    time.sleep(LEASE - 2.5)
    status, answer = c.call(primary, "GET", f"/v1/search?at={snapshot}")
    age = time.monotonic() - used
    return (status == 410 and age < LEASE,
            f"{age:.1f} s after its last use, with a lease of {LEASE} s, the snapshot gets {status} {answer.get('code', '')}")


main(test)
