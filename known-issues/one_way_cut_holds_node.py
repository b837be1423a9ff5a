"""A standby can no longer connect to the primary, which can still connect to it.

The control cuts the same link in both directions. With a number, the cluster has so many nodes.
"""
import sys
import time

from rig import CONTROL, main, puts, say, tessera


def test(c):
    names = c.plain(next((int(a) for a in sys.argv[1:] if a.isdigit()), 3))
    primary, victim = names[:2]
    c.write(primary, puts("x", 20))
    c.cut([victim], [primary], one_way=not CONTROL)
    time.sleep(15)
    reads = []
    for _ in range(40):
        c.write(primary, puts("y", 2))
        reads.append(c.read(victim))
        time.sleep(0.5)
    writes = [c.try_write(victim, puts("z", 2), timeout=12) for _ in range(4)]
    say("reads", reads)
    say("writes", [(status, reply.get("code")) for status, reply in writes])
    say(tessera("status", "--to", c.to(names[2]))[1])
    served, took = reads.count(200), sum(status == 200 for status, _ in writes)
    return served < 36 or took < 3, "from 15 s after the cut, %s served %d of 40 reads and took %d of 4 writes" % (victim, served, took)


main(test)
