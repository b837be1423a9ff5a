"""Two nodes in each group. One partition's standby loses touch with all other nodes, but not with the coordinators.

The control cuts it off from the coordinators too. With --deaf only its peer port is blocked.
"""
import sys
import time

from rig import CONTROL, main, puts, say, tessera


def test(c):
    names = c.partitioned(2)
    c.write("p0", puts("x", 20))
    victim = next(n for n, role in c.roles(names).items() if n[0] == "a" and role == "standby")
    names.remove(victim)
    c.cut(names + c.zs * CONTROL, [victim], one_way="--deaf" in sys.argv and not CONTROL)
    end = time.time() + 40
    while time.time() < end:
        for op in puts("y", 4):
            c.try_write("p0", [op], timeout=0.5)
        time.sleep(0.2)
    reads = {n: c.read(n) for n in names + [victim]}
    say("reads", reads)
    say([line[25:] for line in c.log(victim).splitlines() if "Taking over" in line or "Primary of" in line])
    say(tessera("status", "--to", c.to("p0"))[1])
    served = list(reads.values()).count(200)
    return served == 0, "40 s after standby %s was cut off, %d of 6 nodes served a read" % (victim, served)


main(test)
