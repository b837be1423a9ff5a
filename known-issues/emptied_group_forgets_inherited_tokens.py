"""A cluster is restored into partitions, and its primary's group later loses its disks. In the control they only go back a moment."""
import time

from rig import CONTROL, PORT, Cluster, main, must, puts, tessera, until


def test(first):
    first.up(1, heap="320m")
    token = first.write("p0", puts("a", 4))["token"]
    must("backup", "take", "--to", first.to("p0"), "--dir", first.path("backups"))
    first.kill(*first.procs)
    c = Cluster(PORT + 100)
    c.coordinators()
    for name, place in {"p0": ["--partitions", 2], "a0": ["--partition", 0], "b0": ["--partition", 1]}.items():
        must("restore", "--from", first.path("backups"), "--name", name, "--data", c.path(name), "--coordinators", c.ensemble, *place)
    names = ["p0", "p1", "a0", "a1", "b0", "b1"]
    for name in names:
        c.member(name)
    c.settle(names)
    c.write("p0", puts("b", 4))
    c.image("p0", "p1")
    c.write("p0", puts("c", 4))
    time.sleep(1)
    c.kill("p0", "p1")
    (c.put_back if CONTROL else c.wipe)("p0", "p1")
    c.node("p0")
    c.node("p1")
    recover = ["recover", "--to", c.to("p0"), "--accept-data-loss", "--new-cluster", "--nodes", ",".join(names), "--give-up", "last-keys"]
    until(lambda: tessera(*recover)[0] == 0, 120, "recover")
    c.settle(names)
    answers = {name: c.ids(name, "wait_ms=3000&token=" + token)[0] for name in names}
    return 410 in answers.values(), f"the token of an inherited write, which is there, gets {answers}"


main(test)
