#!/usr/bin/env python3
"""A disk that is full of remembered deletes stays full until --keep-deletes is lowered, since a full disk stops the clock by which they expire.

Three nodes with 32 MiB each and --keep-deletes 30s. A feed sends versioned deletes of listings that the catalogue lacks, until they are refused.
The feed stops, and a put is tried for twice --keep-deletes.
`--control` lowers --keep-deletes to 1s at that point.
"""
import os, subprocess, time
import rig
from rig import brief, say

rig.own_mounts()


def test(c):
    for i in range(3):
        c.tmpfs("n%d" % i, "32m")
    c.up()
    p = c.primary()
    refused, began = 0, time.time()
    while refused < 25:
        a = c.write(p, [{"delete": {"id": os.urandom(120).hex()}, "version": 1} for _ in range(1000)])
        refused = 0 if a[0] == 200 else refused + (a[0] == 503)
        a[0] == 200 or time.sleep(0.3)
        if time.time() - began > 100:
            raise rig.CannotRun("the disks did not fill")
    say("the last deletes got", brief(a, 130))
    if rig.CONTROL:
        subprocess.run([rig.TESSERA, "set", "--keep-deletes", "1s", "--to", "127.0.0.1:%d" % c.port(p)], check=True)
    end = time.time() + 60
    while time.time() < end:
        c.write(p, [{"delete": {"id": "none"}}])
        a = c.write(p, [{"put": {"id": "b", "title": "new kettle"}}])
        if a[0] == 200:
            return False, "puts are taken"
        time.sleep(0.1)
    return True, "60 s later an empty catalogue takes %d MiB, and a put gets %s" % (c.status(p)["disk_bytes"] >> 20, brief(a, 130))


rig.run(rig.Cluster(nodes=3, heap="512m", cores=2, init=["--keep-deletes", "30s", "--pin-lease", "2s"]), test)
