"""Of the primary's group only a node that was behind is left. A restored best-effort backup has a batch, and must not apply its repeat again.

The argument is the restored cluster's number of partitions. With --control that node is not behind.
"""
import time

from rig import ARGUMENTS, CONTROL, Cluster, main, must, puts, until

SALE = [{"patch": {"id": "x0"}, "add": {"stock": -1}}]


def test(c):
    c.create("--partitions", 2)
    c.names = "p0 p1 p2 a0 a1 b0 b1".split()
    group = c.names[:3]
    for name in c.names:
        c.member(name)
    c.settle(c.names)
    c.write("a0", puts("x", 4, stock=10))
    until(lambda: list(c.roles(group).values()).count("standby") == 2, 30, "two standbys")
    time.sleep(1)
    by_role = {role: name for name, role in c.roles(group).items()}
    left = by_role["standby"]
    if not CONTROL:
        c.kill(left)
    status, reply = c.try_write(by_role["primary"], SALE, "sale-1")
    assert status == 200, reply
    c.write(by_role["primary"], puts("y", 3))
    time.sleep(0.5)
    c.kill(*(name for name in group if CONTROL or name != left))
    c.node(left)
    until(lambda: c.status(left), 60, "a start")
    time.sleep(3)
    must("backup", "take", "--to", c.to(left), "--dir", c.path("shelf"), "--best-effort")
    c.kill(*c.procs)

    new = Cluster(c.port)
    new.coordinators()
    partitions = int(ARGUMENTS[0])
    restore = ["restore", "--from", c.path("shelf"), "--coordinators", new.ensemble]
    must(*restore, "--partitions", partitions, "--name", "p0", "--data", new.path("p0"))
    letters = "ab"[:partitions] if partitions > 1 else ""
    for number, letter in enumerate(letters):
        must(*restore, "--partition", number, "--name", letter + "0", "--data", new.path(letter + "0"))
    new.names = [letter + str(i) for letter in "p" + letters for i in range(2)]
    for name in new.names:
        new.member(name) if letters else new.node(name)
    new.settle(new.names)
    new.write("p0", puts("z", 1))
    _, repeated = new.try_write("p0", SALE, "sale-1")
    stock = new.get("p0", "/v1/listings/x0?fresh=true")["listing"]["stock"]
    return stock != 9 or repeated.get("seq") != reply["seq"], "after one sale and its repeat, the stock of 10 is %d, and the answer %s" % (stock, repeated)


main(test)
