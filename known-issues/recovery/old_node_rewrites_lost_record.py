#!/usr/bin/env python3
"""After the coordinators and two nodes are lost, a former primary with a stale log starts before the node that has every write.
That stale node still runs 7a438ea. With --control it runs this release.
"""
from rig import *

SECOND = OLD.replace("3657139", "7a438ea") if OLD else None


def test(rig):
    c = rig.cluster(coordinators=1).start(3, release=SECOND)
    def upgrade(n):
        c.stop("h%d" % n); c.node(n); c.settle([1, 2, 3])
    upgrade(2); upgrade(3)
    until(lambda: tessera("handover", "--to", c.to(1), "--successor", "h1")[0] == 0, 60, "a handover")
    c.settle([1, 2, 3])
    c.node(4); c.settle([1, 2, 3, 4])
    write(c.http(1), [{"put": {"id": "first"}}]); time.sleep(1)
    if [x["role"] for x in c.view(1)["nodes"]] != ["primary", "standby", "standby", "replica"]:
        raise CannotRun("another group")
    c.kill("h1")
    until(lambda: c.view(2).get("primary") not in (None, "h1"), 60, "a takeover"); c.settle([2, 3, 4])
    acked = [write(c.http(2), [{"put": {"id": "a%d" % i}}]) for i in range(10)]
    until(lambda: len((export(c.http(4)) or (0, {}))[1]) == 11, 20, "h4 to have all"); time.sleep(1)
    c.kill("c1", "h2", "h3", "h4"); c.wipe("c1", "h2", "h3")
    c.coordinators(True)
    c.init("--cluster-id", c.id)
    c.node(1, NEW if CONTROL else SECOND); c.node(2); c.node(3)
    notes = []
    if c.settle([1, 2, 3], 40, False):
        again = [write(c.http(2), [{"put": {"id": "b%d" % i}}]) for i in range(30)]
        notes.append("with no `recover`, seq %d was issued again%s" % (again[0]["seq"], " with the same token" if again[0]["token"] == acked[0]["token"] else ""))
        notes.append("a read of a0 with its own token got %s" % call(c.http(2), "GET", "/v1/listings/a0?wait_ms=3000&token=" + acked[0]["token"])[0])
    c.node(4)
    if not notes:
        until(lambda: tessera("recover", "--accept-data-loss", "--to", c.to(4))[0] == 0, 90, "recover")
    c.settle([2, 3, 4], 45, False)
    say(c.log("h4")[-900:])
    for n in (2, 4):
        got = export(c.http(n))
        notes.append("h%d %s" % (n, "does not serve" if not got else "has %d of the 10 acknowledged listings" % sum(i[0] == "a" for i in got[1])))
    return len(notes) > 2 or any("10 of" not in x for x in notes), "; ".join(notes)


main(test, needs_old=True)
