#!/usr/bin/env python3
"""While h3 is down, h4 and h5 join and replace h1 and h2. The two are cut off, by a cut that drops packets, and go on working.
The coordinator loses its data. h3 comes back beside an empty node, `recover` is run there, and the cut ends.
--control: h3 goes down only after the two have joined, so its log names them.
"""
from sides import *


def test(rig):
    sides = Sides(rig)
    c = sides.cluster

    def serving(view):
        return {node["name"] for node in view.get("nodes", []) if node.get("serving")}

    cluster_id = sides.new_coordinator()
    sides.nodes(NEAR, 1, 2, 3)
    c.settle([1, 2, 3])
    write(c.http(3), [{"put": {"id": "before"}}])
    time.sleep(2)
    if not CONTROL:
        c.stop("h3")
    sides.nodes(FAR, 4, 5)
    until(lambda: {"h4", "h5"} <= serving(c.view(1)), 120, "the new nodes to serve")
    time.sleep(2)
    if CONTROL:
        c.stop("h3")
    for leaving in (1, 2):
        until(lambda: c.view(leaving).get("can_fail_over"), 120, "a group that can lose h%d" % leaving)
        time.sleep(5)
        c.stop("h%d" % leaving)
    until(lambda: sides.put_far(4, "replaced"), 120, "a write to the new group")

    sides.cut()
    c.kill("c1")
    c.wipe("c1")
    sides.new_coordinator("--cluster-id", cluster_id)
    sides.nodes(NEAR, 3, 6)
    until(lambda: {"h3", "h6"} <= {node["name"] for node in c.view(3).get("nodes", [])}, 120, "the near nodes to meet")
    say("waiting for", c.view(3).get("waiting_for"))
    return sides.recover_and_write(3, 4, lambda view: view.get("primary") and {"h3", "h4", "h5", "h6"} <= serving(view))


main(test)
