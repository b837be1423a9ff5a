"""The coordinators' data is lost and made anew while the nodes run. Later one node's disk is replaced.

The control restarts the coordinator with its data.
"""
import time

from rig import CONTROL, CannotTell, main, puts, say, tessera


def test(c):
    c.create("--partitions", 2)
    names = ["n%d" % i for i in range(9)]
    for n in names:
        c.node(n)
    c.settle(names, fail_over=True)
    c.write("n0", puts("x", 20))
    c.kill("z1")
    if not CONTROL:
        c.wipe("z1")
    c.coordinator("z1", new=not CONTROL)
    if not CONTROL:
        code, out = tessera("init", "--coordinators", c.ensemble, "--timeout", "90s", "--partitions", 2, "--cluster-id", c.id)
        if code:
            raise CannotTell("init: " + out)
    time.sleep(30)
    c.settle(names, fail_over=True)
    places = lambda asked: {n["name"]: n["partition"] for n in c.view(asked)["nodes"] if n["serving"]}
    before = places("n0")
    victim = next(n for n, role in c.roles(names).items() if role == "standby" and before[n] == 1)
    c.kill(victim)
    c.wipe(victim)
    c.node(victim)
    c.settle(names)
    c.settle(names, 20, fail_over=True, required=False)
    after = places(victim)
    say(tessera("status", "--to", c.to(victim))[1])
    return after[victim] != 1, "%s of partition 1 came back empty and joined partition %s; can_fail_over is %s" % (
        victim, after[victim], c.view(victim).get("can_fail_over"))


main(test)
