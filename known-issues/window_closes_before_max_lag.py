"""partitions.md: while a partition is down, "other batches go on until that partition trails by --max-lag".
They also stop after 4,096 rounds, or after 8 changes of the configuration, whatever --max-lag is.

The cluster has --max-lag 10m. Partition 1's nodes are stopped, and single listings are put into partition 0, as fast as
one client can. With --configs a limit is set 8 times instead. The control leaves partition 1 running.
"""
import sys
import time

from rig import CONTROL, CannotTell, ids_in, main


def test(c):
    c.up(2, "--max-lag", "10m", heap="320m")
    if not CONTROL:
        c.kill(*c.groups[1])
    primary, zero, start, taken = c.leader("primary"), ids_in(0, 2, "x"), time.time(), 0
    for i in range(8 if "--configs" in sys.argv else 0):
        c.call(primary, "PATCH", "/v1/config/limits", {"pin_lease_ms": 15001 + i})
    while taken < (50 if "--configs" in sys.argv else 4500):
        if time.time() - start > 500:
            raise CannotTell("only %d batches in 500 s" % taken)
        if not c.write(primary, [{"put": {"id": next(zero)}}], patience=15, required=False):
            return True, "after %d batches and %d s of the 600 s allowed, the healthy partition's writes get: %s" % (
                taken, time.time() - start - 15, c.last_reply.get("detail"))
        taken += 1
    return False, "%d batches were taken in %d s" % (taken, time.time() - start)


main(test)
