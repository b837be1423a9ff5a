"""Another file fills every node's disk to its last block. Deletes must go on, since they are the way to make room.

With --control it leaves 2 MiB, which is too little for puts.
"""
import time

from rig import CONTROL, main, puts
from rig.disks import fill, mount_new


def test(c):
    for name in "p0", "p1", "p2":
        mount_new(c.path(name), "ext4", "200M")
    c.up(1, size=3)
    for batch in range(20):
        c.write("p0", puts("a%d-" % batch, 1000))
    time.sleep(3)
    for name in c.names:
        fill(c.path(name), leaving=(2 << 20) * CONTROL)
    time.sleep(2)
    taken = 0
    for turn in range(30):
        c.try_write("p0", puts("b", 20))
        taken += c.try_write("p0", [{"delete": {"id": "a0-%d" % (20 * turn + n)}} for n in range(20)])[0] == 200
        time.sleep(1)
    return taken < 15, "%d of 30 batches of deletes were taken" % taken


main(test)
