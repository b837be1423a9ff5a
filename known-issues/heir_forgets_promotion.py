"""A follower is promoted as planned, and then has only one disk left, of before that. One of the two clusters must take writes.

With --control the disk is of after the promotion.
"""
import time

from rig import CONTROL, PORT, Cluster, main, must, puts, say, tessera, until


def test(source):
    source.up(1)
    heir = Cluster(PORT + 100)
    heir.up(1, "--follow", source.to("p0"), size=3)
    if not CONTROL:
        heir.image("p0")
    must("promote", "--to", heir.to("p0"), "--timeout", "90s")
    heir.write("p0", puts("a", 1))
    if CONTROL:
        heir.image("p0")
    heir.kill(*heir.names)
    heir.put_back("p0")
    heir.wipe("p1", "p2")
    for name in heir.names:
        heir.node(name)
    until(lambda: all(map(heir.status, heir.names)), 60, "the nodes")
    time.sleep(4)
    say(tessera("recover", "--to", heir.to("p0"), "--accept-data-loss"))
    taken = until(lambda: "ok" in (source.try_put("p0"), heir.try_put("p0")), 40)
    return not taken, f"afterwards the old source answers a write with {source.try_put('p0')}, and the heir with {heir.try_put('p0')}"


main(test)
