"""A --transient node of a partitioned cluster is stopped, and a new node is started in its stead.

The control stops an ordinary node and runs `tessera remove`, which the manual says is the same.
"""
from rig import CONTROL, main, puts, say, tessera, until


def test(c):
    c.create("--partitions", 2)
    names = ["n%d" % i for i in range(9)]
    flags = ["--drain-delay", "500ms"] + ([] if CONTROL else ["--transient"])
    for n in names:
        c.node(n, *flags)
    c.settle(names, fail_over=True)
    c.write("n0", puts("x", 20))
    sizes = lambda view: {g: sum(n["partition"] == g for n in view["nodes"]) for g in (None, 0, 1)}
    view = c.view("n0")
    say("sizes", sizes(view))
    gone = next(n["name"] for n in view["nodes"] if n["partition"] is None and n["role"] == "standby")
    names.remove(gone)
    c.stop(gone)
    if CONTROL:
        until(lambda: tessera("remove", gone, "--to", c.to(names[0]))[0] == 0, 40, "the removal")
    until(lambda: len(c.view(names[0]).get("nodes", [])) == 8, 40, "the node to leave the list")
    c.node("new", *flags)
    c.settle(names + ["new"])
    c.settle(names, 15, fail_over=True, required=False)
    view = c.view(names[0])
    say("sizes", sizes(view), view["cannot_fail_over_because"])
    say("remove says:", tessera("remove", gone, "--to", c.to(names[0])))
    c.wipe(gone)
    c.node(gone, "--partition", 1)
    moved = c.settle([gone], 25, required=False)
    say([line for line in c.log(gone).splitlines() if "belongs to" in line][:1])
    return sizes(view)[None] < 3 or not moved, "after one of the primary's group was replaced the groups have %s nodes, can_fail_over is %s; the old name %s" % (
        list(sizes(view).values()), view["can_fail_over"], "could be moved" if moved else "can be neither removed nor moved")


main(test)
