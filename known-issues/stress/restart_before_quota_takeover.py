#!/usr/bin/env python3
"""A batch that first meets the quotas of both standbys stops the cluster, if all nodes restart before the takeover that would drop it.

The standbys have 16 MiB each, which a preloaded library shows as a quota on a large disk. The batch has 22 MB. Needs gcc.
`--control` leaves out the restart.
"""
import os, subprocess, threading, time
import rig
from quota import QUOTA
from rig import brief, say

rig.own_mounts()


def test(c):
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", c.path("quota.so"), "-xc", "-", "-ldl"], input=QUOTA.encode(), check=True)

    def start():
        for i in range(3):
            c.start_node(i, env={"LD_PRELOAD": c.path("quota.so")})

    for i in range(3):
        c.tmpfs("n%d" % i, "16m" if i else "200m")
    c.create()
    start()
    c.ready()
    c.make_primary(0)
    batch = [{"put": {"id": "k%d" % n, "details": os.urandom(4000).hex()}} for n in range(2800)]
    threading.Thread(target=lambda: say("the batch got", brief(c.write(0, batch), 130)), daemon=True).start()
    end = time.time() + 60
    while not all(c.status(i).get("free_disk_bytes", 1 << 40) < 1 << 30 for i in (1, 2)):
        if time.time() > end:
            raise rig.CannotRun("the standbys did not meet their quotas")
        time.sleep(0.1)
    if not rig.CONTROL:
        for i in range(3):
            c.kill(i)
        start()
    end = time.time() + 90
    while time.time() < end:
        a = c.write(1, [{"delete": {"id": "k1"}}], timeout=15)
        if a[0] == 200:
            return False, "deletes are taken"
        time.sleep(0.5)
    return True, "90 s later a delete gets " + brief(a, 130)


rig.run(rig.Cluster(nodes=3, heap="1g", cores=2), test)
