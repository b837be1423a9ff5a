"""A cluster of 0.2.0 loses its record and two disks. 0.2.0's `init --cluster-id` is run, and a stale node writes its record again. All nodes are then upgraded.

--control: this release's `init`.
"""
import time

from rig import CONTROL, TESSERA, earlier, main, puts, say, until

OLD = earlier("7a438ea")


def test(c):
    def old_node(n):
        c.program = OLD
        c.spawn(n, ["node", "--name", n, "--data", c.path(n), "--coordinators", c.ensemble, "--http", c.to(n), "--peer", "127.0.0.1:%d" % c.peer_ports(n)[0]])
        c.program = TESSERA

    c.program = OLD
    c.create()
    group = ["n0", "n1", "n2"]
    for n in group:
        old_node(n)
    c.settle(group, fail_over=True)
    old_node("n3")
    c.settle(["n3"])
    roles = c.roles(group)
    stale, *lost = sorted(group, key=lambda n: roles[n] != "primary")
    for i in range(3):
        c.write(stale, puts("early%d-" % i, 1))
    time.sleep(1)
    c.kill(stale)
    saved = c.write(lost[0], puts("saved", 1))
    c.ids("n3", "token=" + saved["token"])
    time.sleep(1)
    c.kill(*lost, "n3")
    c.wipe(*lost)
    c.program = TESSERA if CONTROL else OLD
    c.lose_record()
    old_node(stale)
    until(lambda: c.view(stale), 40, "the stale node")
    time.sleep(8)
    c.kill(stale)
    c.node(stale)
    until(lambda: c.view(stale), 40, "its upgrade")
    time.sleep(3)
    for n in lost:
        c.node(n)
    if not c.settle(group, 30, required=False):
        return False, "the cluster waits for %s" % c.view(stale).get("waiting_for")
    other = c.write(stale, puts("other", 1))
    status, seen = c.ids(stale, "token=" + saved["token"])
    c.node("n3")
    time.sleep(12)
    say(saved, other, "n3, which has the write:", c.procs["n3"].poll(), c.ids("n3"), [x[25:300] for x in c.log("n3").splitlines() if "ERROR" in x or "Exception" in x][-3:])
    return status == 200 and "saved0" not in seen, "a read with the lost write's token gets %d %s" % (status, seen)


main(test)
