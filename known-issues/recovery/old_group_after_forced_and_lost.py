#!/usr/bin/env python3
"""The primary and both standbys go down, and `recover --give-up catalogue` goes on with two new nodes. Ten writes are acknowledged.
Later everything loses power and the coordinators lose their disks. `init --cluster-id` is run.
All five are started, the three old ones a few seconds sooner. No second `recover` is run.
--control: the nodes of the recovered group start first.
"""
from rig import *


def test(rig):
    c = rig.cluster(coordinators=1).start(3)
    old, new = [1, 2, 3], [4, 5]
    write(c.http(1), [{"put": {"id": "sold", "title": "kettle"}}])
    time.sleep(1)
    c.kill(*["h%d" % n for n in old])
    c.node(4)
    c.node(5)
    until(lambda: len(c.view(5).get("nodes", [])) >= 5, 60, "h5 to start")
    say(must("recover", "--to", c.to(new[0]), "--accept-data-loss", "--give-up", "catalogue"))
    c.settle(new)
    for i in range(10):
        write(c.http(5), [{"put": {"id": "a%d" % i, "title": "kettle"}}])
    last = write(c.http(5), [{"delete": {"id": "sold"}}])
    c.kill_all()
    c.wipe("c1")
    c.coordinators(new=True)
    c.init("--cluster-id", c.id)
    for some in [new, old] if CONTROL else [old, new]:
        for n in some:
            c.node(n)
        until(lambda: all(c.view(n) for n in some), 60, "the nodes to start")
        time.sleep(5)
    if not c.settle(old, 40, required=False):
        return False, "the cluster waits"
    again = write(c.http(old[0]), [{"put": {"id": "new", "title": "kettle"}}])
    say(must("status", "--to", c.to(old[0])))
    say(*[x for x in c.log("h5").splitlines() if "ERROR" in x][-1:])
    have = until(lambda: export(c.http(old[0])), 30, "an export")[1]
    lost = [i for i in range(10) if "a%d" % i not in have]
    return bool(lost), "%d of 10 acknowledged writes are gone, though both nodes that have them run; the deleted listing is %s; the last seq was %d, and the next is %d" % (
        len(lost), "back" if "sold" in have else "gone", last["seq"], again["seq"])


main(test)
