#!/usr/bin/env python3
"""In a catalogue with many patched listings, merged-away files wait on the disk for a checkpoint, and pinned_bytes does not show them.

1.5M listings on two nodes, with --max-pinned-bytes 256MiB and no reader. Each listing has had one patch of price, stock and a
time stamp. Then 20,000 listings are put again and again, at 20,000 a second. --control leaves out the patches. About 3 minutes and 8 GB of disk.
"""
import os, time
from rig import *

LISTINGS, LIMIT_MIB = setting("LISTINGS", 1500000), 256


def dead_mib(c, i):
    """The log, and the files of segments that the newest snapshot lacks."""
    live = {s["name"] for s in get(i, "/v1/storage")["segments"]}
    total = 0
    for f in os.scandir(c.path("n%d" % i)):
        try:
            total += f.stat().st_blocks * 512 * (f.name.startswith(("log-", "segment-")) and f.name not in live)
        except FileNotFoundError:
            pass
    return total >> 20


def test(c):
    c.up()
    c.load(LISTINGS)
    c.settle()
    for a in range(0, 0 if CONTROL else LISTINGS, 5000):
        c.send(['{"patch":{"id":"L%d","price":%d.50,"stock":%d,"updated":"2027-01-06T09:30:00.%03dZ"}}' % (i, i % 900, 200 + i % 7, i % 1000)
                for i in range(a, a + 5000)])
    pool = bodies()
    c.stream(20000, lambda r: '{"put":{"id":"L%d",%s}}' % (r.randrange(20000), r.choice(pool)), writers=3)
    replica, worst, pinned, began = 1 - c.primary(), 0, 0, time.time()
    while time.time() - began < 130 and worst < 4 * LIMIT_MIB:
        time.sleep(5)
        c.primary()
        dead, status = dead_mib(c, replica), get(replica, "/v1/status")
        checkpoint = max(f.stat().st_size for f in os.scandir(c.path("n%d" % replica)) if f.name.startswith("checkpoint-")) >> 20
        say("dead files %d MiB, pinned_bytes %d MiB, checkpoint %d MiB" % (dead, status["pinned_bytes"] >> 20, checkpoint))
        worst, pinned = max(worst, dead), max(pinned, status["pinned_bytes"] >> 20)
    return worst > pinned + LIMIT_MIB // 2, "the replica kept up to %d MiB of log and merged-away files under a limit of %d MiB; pinned_bytes was %d MiB at most" % (
        worst, LIMIT_MIB, pinned)


run(Cluster(nodes=2, init=("--max-pinned-bytes", "%dMiB" % LIMIT_MIB), disk_gb=8), test)
