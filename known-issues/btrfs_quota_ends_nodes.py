"""Another file takes the rest of every node's quota on btrfs, where an overwrite needs room too. No node may end.

It needs btrfs-progs. With --control the disks are full ones of ext4.
"""
import random
import time

from rig import CONTROL, main, puts
from rig.disks import fill, mount_new


def test(c):
    for name in "p0", "p1", "p2":
        mount_new(c.path(name), *(["ext4", "200M"] if CONTROL else ["btrfs", "600M", "120M"]))
    c.up(1, size=3)
    for batch in range(20):
        c.write("p0", puts("a%d-" % batch, 1000, stock=1))
    time.sleep(3)
    for name in c.names:
        fill(c.path(name))
    dice, end = random.Random(1), time.monotonic() + 45
    while time.monotonic() < end and not c.ended():
        ids = ["a%d-%d" % (dice.randrange(20), dice.randrange(1000)) for _ in range(120)]
        c.try_write(dice.choice(c.names), [{"patch": {"id": id, "stock": 2}} for id in ids[20:]], timeout=5)
        c.try_write(dice.choice(c.names), [{"delete": {"id": id}} for id in ids[:20]], timeout=5)
        time.sleep(0.1)
    return c.ended(), "these nodes ended: %s" % (c.ended() or "none")


main(test)
