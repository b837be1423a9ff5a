"""While the coordinators are down, one standby of three is away, and then comes back with its data.

By default it is restarted at once. With --paused it only stands still for 40 s under writes, and so must copy the index.
The control pauses it for 40 s with no writes, so that it comes back as the run that it was.
"""
import os
import signal
import sys
import time

from rig import CONTROL, main, puts, say, tessera


def test(c):
    names = c.plain(4)
    primary, victim = names[:2]
    c.write(primary, puts("x", 20))
    c.kill("z1")
    time.sleep(2)
    if CONTROL or "--paused" in sys.argv:
        c.send(signal.SIGSTOP, victim)
        end = time.time() + 40
        while time.time() < end:
            if not CONTROL:
                c.try_write(primary, puts("y", 200, description=os.urandom(400).hex()), timeout=2)
            time.sleep(0.1)
        c.send(signal.SIGCONT, victim)
    else:
        c.stop(victim)
        c.node(victim)
        c.settle([victim], 28, required=False)
        say(victim, "is back:", {k: c.status(victim).get(k) for k in ("role", "serving")})
    time.sleep(38)
    took = c.write(primary, puts("z", 2), patience=20, required=False)
    reads = [c.read(n) for n in names]
    say(tessera("status", "--to", c.to(primary))[1])
    say([line[25:] for line in c.log(victim).splitlines() if "opy" in line][:3])
    c.coordinator("z1")
    c.write(primary, puts("z", 2))
    return not took or 200 not in reads, "with all four nodes running and in touch, a write was %s and %d nodes served a read" % (
        "saved" if took else "refused for 20 s", reads.count(200))


main(test)
