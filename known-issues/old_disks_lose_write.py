"""The fewest old or empty disks that lose an acknowledged write, with no operator's command.

  three  The primary comes back empty, and one standby with an older image. The other standby had missed the write.
  four   The primary and one standby come back with older images. The second standby has the write on a sound disk, and is only slow to start.
  --control  the primary keeps its disk
"""
import signal
import sys
import time

from rig import CONTROL, CannotTell, main, puts, say

FOUR = "four" in sys.argv


def test(c):
    names = c.plain(4 if FOUR else 3)
    primary, standby, behind = names[0], names[1], names[-1]
    late = names[2:3] * FOUR
    c.write(primary, puts("early", 1))
    c.image(primary, standby)
    time.sleep(3)
    c.settle(names, fail_over=True)
    if c.status(primary).get("role") != "primary":
        raise CannotTell("the primary changed")
    c.send(signal.SIGSTOP, behind)  # For the last moment before the power cut.
    saved = c.write(primary, puts("saved", 1), patience=2)
    c.kill(*names)
    c.put_back(standby)
    if not CONTROL:
        (c.put_back if FOUR else c.wipe)(primary)
    for name in (primary, standby, behind):
        c.node(name)
    c.settle([primary, standby, behind], 70, required=False)
    other = c.write(primary, puts("other", 1), patience=10, required=False)
    for name in late:
        c.node(name)
    if not c.settle(names, 60, required=False):
        return False, "the cluster waits for %s" % c.view(primary).get("waiting_for")
    seen = {n: c.fresh_ids(n) for n in names}
    say("acknowledged", saved, "next", other)
    say(seen, "its token:", c.ids(primary, "token=" + saved["token"]), "its seq:", c.ids(primary, "at=%d" % saved["seq"]))
    lost = [n for n in names if "saved0" not in seen[n]]
    return bool(lost), "the write acknowledged as seq %d is missing on %d of %d nodes, and the next write has seq %s" % (saved["seq"], len(lost), len(names), other and other["seq"])


main(test)
