"""Every sync of the coordinators begins to take 1.2 s. The nodes' disks stay quick. Then the primary is killed.

With --control a sync takes 0.4 s.
"""
import os
import time

from rig import CONTROL, main, until

SLOW_SYNC = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <unistd.h>
#include <sys/syscall.h>
static void linger(void) { if (access(getenv("SLOW_IF"), F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_MS"))); }
int fsync(int fd) { linger(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { linger(); return syscall(SYS_fdatasync, fd); }
"""


def test(c):
    slow = {"LD_PRELOAD": c.preload(SLOW_SYNC), "SLOW_IF": c.path("slow"), "SLOW_MS": "400" if CONTROL else "1200"}
    c.env = lambda name: slow if name[0] == "z" else {}
    primary, *others = c.plain(3, coordinators=3)
    until(lambda: c.try_put(primary) == "ok", 30, "a write")
    votes = lambda: sum(c.log(z).count("Looking for a quorum") for z in c.zs)
    before = votes()
    open(c.path("slow"), "w").close()
    time.sleep(5)
    c.kill(primary)
    began = time.time()
    back = until(lambda: any(c.try_put(name) == "ok" for name in others), 100)
    took, reads = time.time() - began, [c.call(name, "GET", "/v1/search?q=kettle")[0] for name in others]
    if back:
        return False, "writes were back after %.0f s" % took
    summary = "no takeover in 100 s; reads %s; the coordinators looked for a quorum %d times" % (reads, votes() - before)
    os.remove(c.path("slow"))
    until(lambda: any(c.try_put(name) == "ok" for name in others), 60, "writes once the disks were quick again")
    return True, summary


main(test)
