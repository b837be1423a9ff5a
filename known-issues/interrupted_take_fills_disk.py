"""What interrupted takes leave is removed only after one that succeeds, so on a disk that they have filled none ever does.

The backups' disk is a tmpfs with room for two and a half backups, and `--keep 1` needs two. Two takes are killed at about 60%, and the
catalogue is rewritten after each, as merges do between two nights. The control lets those two finish.
"""
import os
import subprocess
import time

from rig import CONTROL, CannotTell, finish, main, must, say, start, until


def test(c):
    c.up(1)
    disk = c.path("backups")
    os.makedirs(disk)

    def rewrite():
        c.write("p0", [{"delete_where": {"seller": "s"}}])
        for b in range(5):
            c.write("p0", [{"put": {"id": "a%d-%d" % (b, i), "seller": "s", "blob": os.urandom(1000).hex()}} for i in range(1000)])
        time.sleep(3)

    def take(*options):
        return start("backup", "take", "--to", c.to("p1"), "--dir", disk, "--keep", 1, *options)

    def sizes(suffix=""):
        return sum(entry.stat().st_size for entry in os.scandir(disk) if entry.name.endswith(suffix))

    rewrite()
    status, started = c.call("p1", "POST", "/v1/backup", "")
    c.call("p1", "POST", "/v1/backup/end", {"id": started["id"]})
    size = sum(file["bytes"] for file in started["files"])
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%d" % (size * 2.5), "tmpfs", disk]).returncode:
        raise CannotTell("cannot mount a tmpfs")
    try:
        say("first:", finish(take()))
        for name in ("p1", "p0"):
            rewrite()
            job = start("backup", "take", "--to", c.to(name), "--dir", disk, "--keep", 1, "--max-rate", "1MiB")
            if not CONTROL:
                old = set(os.listdir(disk))
                until(lambda: sum(e.stat().st_size for e in os.scandir(disk) if e.name not in old) > 0.55 * size, 60, "half a backup")
                job.kill()
            say("next:", finish(job))
        rewrite()
        results = [finish(take()) for _ in range(3)]
        say(results, sorted(os.listdir(disk)))
        if all(code != 0 for code, _ in results):
            left = sizes(".part")
            for name in os.listdir(disk):
                if name.endswith(".part"):
                    os.remove(os.path.join(disk, name))
            if finish(take())[0] != 0:
                raise CannotTell("the disk is too small even without the partial files")
            return True, "three takes in a row failed (%s) until %d bytes of .part files were deleted by hand; a backup is %d" % (results[-1][1], left, size)
        must("backup", "verify", "--dir", disk)
        return False, "the next take succeeded"
    finally:
        subprocess.run(["umount", "-l", disk])


main(test)
