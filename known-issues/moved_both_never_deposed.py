"""After a forced promotion both regions come back with new addresses for all their nodes, so neither can find the other.

With --control the new owner keeps its addresses.
"""
import time

from rig import CONTROL, PORT, Cluster, main, must, until


def test(source):
    source.up(1)
    follower = Cluster(PORT + 100)
    follower.up(1, "--follow", source.to("p0"))
    source.kill(*source.names)
    must("promote", "--to", follower.to("p0"), "--accept-data-loss", "--timeout", "90s")
    follower.kill(*follower.names)
    for region, shift in (follower, 0 if CONTROL else 10), (source, 10):
        for name in region.names:
            region.slots[name] += shift
            region.node(name)
        until(lambda back=region: back.try_put("p0") == "ok" or "following" in back.status("p0"), 90, "the return")
    time.sleep(15)
    old, new = source.try_put("p0"), follower.try_put("p0")
    return old == new == "ok", f"15 s after its return the old region answers a write with {old}, and the new one with {new}"


main(test)
