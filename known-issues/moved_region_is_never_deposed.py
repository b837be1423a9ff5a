"""A lost region comes back with new addresses for all its nodes, after its follower was promoted by force.

With --control it keeps its addresses.
"""
import time

from rig import CONTROL, PORT, Cluster, main, must, until


def test(source):
    source.up(1)
    follower = Cluster(PORT + 100)
    follower.up(1, "--follow", source.to("p0"))
    source.kill(*source.names)
    must("promote", "--to", follower.to("p0"), "--accept-data-loss", "--timeout", "90s")
    for name in source.names:
        source.slots[name] += 0 if CONTROL else 10
        source.node(name)
    until(lambda: source.try_put("p0") == "ok" or "deposed_after_seq" in source.status("p0").get("following", {}), 90, "the return")
    time.sleep(15)
    old, new = source.try_put("p0"), follower.try_put("p0")
    return old == new == "ok", "15 s after its return the old region answers a write with %s, and the new one with %s" % (old, new)


main(test)
