#!/usr/bin/env python3
"""The primary and a standby are cut off together from the other two nodes and the coordinator, and go on working. The cut refuses
connections, as a firewall's REJECT does, so they look like stopped processes. `recover` is run on the other side, and the cut ends.
--control: the cut drops packets.
"""
from sides import *


def test(rig):
    sides = Sides(rig)
    c = sides.cluster
    sides.new_coordinator()
    sides.nodes(FAR, 1, 2)
    until(lambda: sides.put_far(1, "before"), 120, "a first write")
    sides.nodes(NEAR, 3, 4)
    until(lambda: c.status(4).get("serving") and c.view(3).get("can_fail_over"), 120, "four nodes to serve")
    if c.primary(3) > 2:
        raise CannotRun("the primary has moved")

    sides.cut(refusing=not CONTROL)
    time.sleep(25)
    return sides.recover_and_write(3, 1, lambda view: view.get("can_fail_over") and not view.get("missing"))


main(test)
