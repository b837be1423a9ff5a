"""A disk with 5 to 8 MiB free and only small parts is not "short", yet has no room for any merge.
Some 80 small writes pile up segments, and then every write, deletes too, gets 429 "merges are behind". Nothing ends that.

Another file leaves 6.5 MiB free on partition 1's disks. With --one the cluster has one partition.
With --primary it is the disks of the primary's group, which holds only keys. The control leaves 4 MiB, which counts as short.
"""
import os
import sys
import time

from rig import CONTROL, ids_in, main, say

PARTITIONS = 1 if "--one" in sys.argv else 2
GROUP = "primary" if PARTITIONS == 1 or "--primary" in sys.argv else 1


def test(c):
    names = ("p0", "p1") if GROUP == "primary" else ("b0", "b1")
    for name in names:
        c.small_disk(name, "200m")
    c.up(PARTITIONS, heap="320m")
    ids = ids_in(PARTITIONS - 1, PARTITIONS, "x")
    stock = [next(ids) for _ in range(3000)]
    c.write("p0", [{"put": {"id": id, "notes": os.urandom(250).hex()}} for id in stock])
    time.sleep(3)
    for name in names:
        disk = os.statvfs(c.path(name))
        with open(c.path(name) + "/other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, disk.f_bavail * disk.f_frsize - (4096 if CONTROL else 6656) * 1024)
    state = lambda: {k: v for k, v in c.status(c.leader(GROUP)).items() if k in ("free_disk_bytes", "short_of_disk", "segments", "listings")}
    time.sleep(1)
    taken = 0
    while taken < 400 and c.try_write("p0", [{"put": {"id": next(ids), "title": "kettle"}}])[0] == 200:
        taken += 1
    say(taken, "puts were taken;", state())
    start = time.time()
    while time.time() - start < 60:
        status, reply = c.try_write("p0", [{"delete": {"id": id}} for id in stock])
        if status == 200:
            return False, "a batch of deletes was taken after %d s; %s" % (time.time() - start, state())
        time.sleep(1)
    return True, "after %d small puts, a batch of deletes got %d %r for 60 s; %s" % (taken, status, reply.get("detail"), state())


main(test)
