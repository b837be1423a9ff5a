"""Puts fill one partition's disks. While that partition's nodes are restarted and the primary's role moves, a field is added.

In the control the partition is back before the field is added.
"""
import os
import time

from rig import CONTROL, CannotTell, main, say


def test(c):
    full = ["a0", "a1"]
    for n in full:
        c.small_disk(n, "64m")
    c.create("--partitions", 2, "--max-lag", "60s")
    names = ["p0", "p1", "a0", "a1", "b0", "b1"]
    for n in names:
        c.member(n)
    c.settle(names)
    batches = refusals = 0
    while refusals < 8:
        status, _ = c.try_write("p0", [{"put": {"id": "x%d-%d" % (batches, i), "colour": "red", "blob": os.urandom(2000).hex()}} for i in range(200)])
        batches += status == 200
        refusals = 0 if status == 200 else refusals + 1
        time.sleep(0 if status == 200 else 0.5)
    add = lambda: c.call("p0", "PATCH", "/v1/config/schema", {"fields": {"colour": {"type": "keyword"}}})
    c.kill(*full)
    say("handover:", c.call("p0", "POST", "/v1/cluster/handover", {}))
    time.sleep(2)
    asked = None if CONTROL else add()
    for n in full:
        c.member(n)
    c.settle(names)
    time.sleep(2)
    status, reply = asked or add()
    if status != 200:
        return False, "the change was refused: %s" % reply
    left = []
    for _ in range(12):
        time.sleep(10)
        config = c.get("p0", "/v1/config")
        if config and not config.get("adding"):
            return False, "the change has ended"
        left.append(config.get("adding", {}).get("listings_left"))
    say("listings left:", left)
    if len(set(left[-6:])) > 1:
        raise CannotTell("the change still moves")
    return True, "the change was taken, and is neither done nor given up after 120 s, with %s listings left" % left[-1]


main(test)
