#!/usr/bin/env python3
"""An untouched export does not import into an empty cluster with the same disks.

Listings that were put without a version get 4 kB from a versioned patch, and are deleted without a version. They then take a third of the disk.
--control gives the new cluster disks four times as large.
"""
import base64, os, shutil, subprocess
import rig
from rig import say
rig.own_mounts()

def test(c):
    c.tmpfs("n0", "60m"), c.tmpfs("n1", "60m")
    c.up()
    to = ["--to", "127.0.0.1:%d" % c.port(0)]
    for n in range(50):
        ids = ["g%d-%d" % (n, j) for j in range(100)]
        c.must_write(0, [op for k in ids for op in (
            {"put": {"id": k}}, {"patch": {"id": k, "details": base64.b64encode(os.urandom(3000)).decode()}, "version": 2})])
        c.must_write(0, [{"delete": {"id": k}} for k in ids])
    export = c.cli("export", c.path("all.ndjson"), *to)
    if export.returncode:
        raise rig.CannotRun(export.stdout)
    for name in ("n0", "n1", "c0"):
        c.procs[name].kill(), c.procs[name].wait(), shutil.rmtree(c.path(name + "/data"))
        if rig.CONTROL and name != "c0":
            subprocess.check_call(["mount", "-o", "remount,size=240m", c.path(name)])
    c.up()
    done = c.cli("import", c.path("all.ndjson"), *to)
    say(done.stdout[-350:])
    return done.returncode != 0, done.stdout.splitlines()[-1]

rig.run(rig.Cluster(nodes=2, heap="600m", init=["--pin-lease", "1s"]), test)
