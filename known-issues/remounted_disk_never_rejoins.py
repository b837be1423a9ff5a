"""A node whose own disk came back late never served again, and said that the cluster had lost writes, though none was lost.

Every node stops while the primary has logged a write that no standby has. The primary first starts on an empty directory, as when
its volume is not mounted yet, and then on its own. The other disks are sound throughout.

  partition  the same in a partition, whose primary has agreed that it lacks nothing
  --control  no write is under way
"""
import os
import signal

from rig import ARGUMENTS, CONTROL, main, puts, say, until


def test(c):
    if "partition" in ARGUMENTS:
        c.partitioned(2)
        c.member("a2")
        until(lambda: list(c.roles(["a0", "a1", "a2"]).values()).count("standby") == 2, 90, "the standbys")
        group, door = sorted(["a0", "a1", "a2"], key=lambda name: c.status(name)["role"]), "p0"
    else:
        group = c.plain(3)
        door = group[0]
    leader, *standbys = group
    c.write(door, puts("saved", 8))
    c.send(signal.SIGSTOP, *standbys)
    if not CONTROL:
        say("the unanswered write:", c.try_write(door, puts("open", 8), timeout=1))
    c.kill(*group)
    os.rename(c.path(leader), c.path(leader + ".image"))
    for name in group:
        c.node(name)
    c.settle(group)
    c.write(door, puts("later", 8))
    c.stop(leader)
    c.put_back(leader)
    c.node(leader)
    if c.settle([leader], seconds=75, required=False):
        return False, leader + " serves again"
    view = c.view(standbys[0])
    trouble = next(node.get("trouble") for node in view["nodes"] if node["name"] == leader)
    return True, "the cluster has %d of 16 acknowledged listings, and after 75 s %s %s" % (len(c.fresh_ids(standbys[0])), leader, trouble)


main(test)
