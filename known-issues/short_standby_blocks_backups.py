"""With partitions, one standby that is short of disk fails every backup, though its partition has two sound nodes.

Another file fills the disk of one standby in each of two partitions. `take` is then tried through all nine nodes.
The control fills the other standby of each partition, which is not the first to be asked.
"""
import os
import shutil
import subprocess
import time

from rig import CONTROL, main, puts, say, tessera, until


def test(c):
    groups = [[letter + str(i) for i in range(3)] for letter in "ab"]
    for name in groups[0] + groups[1]:
        c.small_disk(name, "200m")
    c.up(2, size=3, heap="320m")
    c.write("p0", puts("a", 2000))

    # The node that gives a partition's part writes an image for it.
    def images():
        return {(name, f) for group in groups for name in group for f in os.listdir(c.path(name)) if f.startswith("image-")}
    before = images()
    started = until(lambda: (lambda got: got[0] == 200 and got[1])(c.call("p0", "POST", "/v1/backup", "")), 30, "a backup")
    asked = {name for name, _ in images() - before}
    c.call("p0", "POST", "/v1/backup/end", {"id": started["id"]})
    standbys = {node["name"] for node in c.view("p0")["nodes"] if node["role"] == "standby" and node["partition"] is not None}
    short = sorted(standbys - asked if CONTROL else asked)
    for name in short:
        subprocess.check_call(["fallocate", "-l", str(shutil.disk_usage(c.path(name)).free - (2 << 20)), c.path(name) + "/other"])
    until(lambda: all(c.get(name, "/v1/status").get("short_of_disk") for name in short), 30, "short disks")
    time.sleep(15)
    c.write("p0", puts("b", 100))
    say("short of disk:", short)
    failed = []
    for name in c.names:
        code, out = tessera("backup", "take", "--to", c.to(name), "--dir", c.path("backups"))
        say(name, code, out)
        failed += [name] * (code != 0 and name not in short)
    return bool(failed), "take fails through %d of the 7 nodes that have room" % len(failed)


main(test)
