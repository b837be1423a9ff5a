"""A batch meets the quotas of both standbys, which are then lost. A recovery keeps it, and waits for a standby that it fits.

The standbys have 16 MiB each, which a preloaded library shows as a quota on a large disk. The batch has 22 MB. Needs gcc.
  --control  the new standby's quota is raised
"""
import os
import pathlib
import subprocess
import threading

from rig import CONTROL, CannotTell, main, until

QUOTA = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/statvfs.h>
#include <unistd.h>
#define REAL(name) __typeof__(name) *real = dlsym(RTLD_NEXT, #name)
#define WRITE(name, offset) ssize_t name(int file, const void *bytes, size_t count, offset at) { \
    REAL(name); ssize_t n = real(file, bytes, count, at); if (n < 0 && errno == ENOSPC) errno = EDQUOT; return n; }
#define STAT(name) int name(const char *path, struct name *s) { REAL(name); int n = real(path, s); \
    if (!n) { s->f_blocks += 1 << 22; s->f_bfree += 1 << 22; s->f_bavail += 1 << 22; } return n; }
WRITE(pwrite, off_t) WRITE(pwrite64, off64_t) STAT(statvfs) STAT(statvfs64)
"""


def meets_quotas(c, primary, standbys):
    """False if the batch ends before both standbys have met it, as when a busy machine costs the primary its role."""
    def are_met():
        return all(c.status(node).get("free_disk_bytes", 1 << 40) < 1 << 30 for node in standbys)

    until(lambda: c.leader("primary") == primary or c.call(primary, "POST", "/v1/cluster/handover", {"successor": primary})[0] == 200, 90, "a handover")
    c.settle(c.names, 240, fail_over=True)
    batch = [{"put": {"id": f"k{n}", "details": os.urandom(4000).hex()}} for n in range(2800)]
    writer = threading.Thread(target=c.try_write, args=[primary, batch, None, 60], daemon=True)
    writer.start()
    until(lambda: are_met() or not writer.is_alive(), 120, "the standbys to meet their quotas")
    return are_met()


def test(c):
    library = c.preload(QUOTA)
    c.env = lambda name: {"LD_PRELOAD": library} if name[0] == "p" else {}
    for name, size in {"p0": "200m", "p1": "16m", "p2": "16m"}.items():
        c.small_disk(name, size)
    primary, *standbys = c.up(1, size=3, heap="1g", flags="-XX:ActiveProcessorCount=2", index_memory="2GiB")
    until(lambda: meets_quotas(c, primary, standbys), 300, "a batch to reach the standbys")
    c.kill(*c.names)
    second, lost = standbys
    for file in pathlib.Path(c.path(second)).iterdir():
        file.unlink()
    if CONTROL:
        subprocess.check_call(["mount", "-o", "remount,size=200m", c.path(second)])
    c.node(primary)
    c.node(second)
    until(lambda: c.view(primary).get("waiting_for") == [lost] and c.status(second), 90, "the cluster to wait")
    recover = c.spawn("recover", ["recover", "--to", c.to(primary), "--accept-data-loss", "--give-up", "last-batches"])
    if until(lambda: c.try_write(primary, [{"delete": {"id": "k1"}}])[0] == 200, 120):
        return False, "deletes are taken"
    if recover.poll() is not None and "takeover was given up" not in c.log("recover"):
        raise CannotTell(c.log("recover"))
    return True, "two minutes after `recover` no delete is taken. " + c.log("recover")


if __name__ == "__main__":
    main(test)
