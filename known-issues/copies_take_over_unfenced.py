"""A group works on behind a cut from the coordinators. Beside those, copies of its disks start at other addresses, and take over.

  one        Only the standby is a copy, and an empty node has the primary's name.
  --control  the originals are stopped
"""
import os
import time

from rig import ARGUMENTS, CONTROL, main, puts


def test(c):
    old = c.plain(2)
    new = ["x" + name for name in old]
    c.write(old[0], puts("early", 1))
    copied = old[1:] if "one" in ARGUMENTS else old
    c.image(*copied)
    c.cut(old, new + c.zs)
    if CONTROL:
        c.kill(*old)
    for name, copy in zip(old, new):
        if name in copied:
            os.rename(c.path(name + ".image"), c.path(copy))
        c.spawn(copy, ["node", "--name", name, "--data", c.path(copy), "--coordinators", c.ensemble,
                       "--http", c.to(copy), "--index-memory", "128MiB", "--peer", "127.0.0.1:%d" % c.peer_ports(copy)[0]])
    if not c.settle(new, 90, required=False):
        return False, "the copies wait for %s" % c.view(new[0]).get("waiting_for")
    time.sleep(40)  # Longer than a lease.
    answers = [c.try_write(name, puts(name, 1))[0] for name in (old[0], new[0])]
    return answers == [200, 200], "40 s after the takeover, a write gets %s from the originals and %s from the copies" % tuple(answers)


main(test)
