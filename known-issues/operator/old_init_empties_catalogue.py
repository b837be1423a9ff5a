#!/usr/bin/env python3
"""The coordinators and two of three nodes lose their data. After 7a438ea's `init --cluster-id` the empty nodes serve an empty catalogue.
--control uses this release's `init`.
"""
from rig import *

SECOND = OLD.replace("3657139", "7a438ea") if OLD else None


def test(rig):
    c = rig.cluster(coordinators=1).start(3)
    write(c.http(1), [{"put": {"id": "a%d" % n, "title": "Kettle"}} for n in range(100)])
    c.kill_all()
    c.wipe("c1", "h1", "h2")
    c.coordinators(True)
    must("init", "--coordinators", c.ensemble, "--cluster-id", c.id, "--timeout", "90s", release=NEW if CONTROL else SECOND)
    c.node(1)
    c.node(2)
    if not c.settle([1, 2], 30, False):
        return False, "the two empty nodes wait"
    return True, "the two empty nodes serve %d of 100 listings" % len(export(c.http(1))[1])


main(test, needs_old=True)
