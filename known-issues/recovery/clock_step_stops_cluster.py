#!/usr/bin/env python3
"""While the coordinator is down, the primary's wall clock steps 4 s forward (libfaketime; set FAKETIME_LIB if it is not found).
No node has paused, but writes stop for 8 s. --control: no step.
"""
from rig import *
import glob

LIB = os.environ.get("FAKETIME_LIB") or next(iter(glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")), None)


def test(rig):
    if not LIB:
        raise CannotRun("needs libfaketime")
    c = rig.cluster(coordinators=1)

    def set_clock(n, seconds):
        with open(c.path("draft"), "w") as f:
            f.write("+%d" % seconds)
        os.rename(c.path("draft"), c.path("clock%d" % n))

    c.coordinators(new=True)
    c.init()
    for n in (1, 2, 3):
        set_clock(n, 0)
        c.node(n, env=dict(LD_PRELOAD=LIB, FAKETIME_TIMESTAMP_FILE=c.path("clock%d" % n), FAKETIME_CACHE_DURATION="1",
                           FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0"))
    c.settle([1, 2, 3])
    primary = c.primary(1)
    c.kill("c1")
    time.sleep(8)
    set_clock(primary, 0 if CONTROL else 4)
    longest, end = 0, time.time() + 14
    while (start := time.time()) < end:
        write(c.http(primary), [{"put": {"id": "a", "title": "kettle"}}])
        longest = max(longest, time.time() - start)
        time.sleep(0.1)
    return longest > 6, "the longest write took %.1f s" % longest


main(test)
