"""A restored cluster with two nodes for each group never serves, because placement does not count a restored node that has yet to start.

All restores finish first. The restored node of partition 1 and the three empty nodes then start, and the other two restored nodes
some seconds later. In the control the three restored nodes start first.
"""
import re

from rig import CONTROL, PORT, Cluster, main, must, puts, say, tessera, until


def test(c):
    c.up(1)
    c.write("p0", puts("a", 100))
    must("backup", "take", "--to", c.to("p0"), "--dir", c.path("backups"))
    c.kill(*c.procs)
    r = Cluster(PORT + 100)
    r.coordinators()
    for name, place in {"p0": ["--partitions", 2], "a0": ["--partition", 0], "b0": ["--partition", 1]}.items():
        must("restore", "--from", c.path("backups"), "--name", name, "--data", r.path(name), "--coordinators", r.ensemble, *place)
    empty = ["e0", "e1", "e2"]
    for names in (["p0", "a0", "b0"], empty) if CONTROL else (["b0"] + empty, ["p0", "a0"]):
        for name in names:
            r.node(name)
        until(lambda: all("Joined cluster" in r.log(name) for name in names), 90, "%s to join" % names)
    say({name: re.search(r"Joined cluster \d+, in (.*)", r.log(name))[1] for name in r.options})
    if r.settle(r.options, seconds=60, required=False) and r.write("p0", puts("b", 20), required=False):
        return False, "it serves and takes writes"
    say(tessera("status", "--to", r.to("p0"))[1])
    return True, "all six nodes run, and after 60 s a search gets %s" % (r.call("p0", "GET", "/v1/search?limit=0"),)


main(test)
