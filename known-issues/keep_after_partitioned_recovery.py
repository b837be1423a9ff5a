"""With partitions, `backup take --keep` must spare the only backup of the writes that `recover --new-cluster` has given up.

One node of each group is down, as when a zone is. Writes go on, and are backed up. Then the other machines lose their disks,
the coordinator's among them, and the cluster goes on from the first nodes. With --control there are no partitions.
"""
from rig import CONTROL, CannotTell, main, must, puts, say, tessera, until

PARTITIONS = 1 if CONTROL else 2


def patiently(*command):
    def attempt():
        code, out = tessera(*command)
        say(out)
        return code == 0

    until(attempt, 90, " ".join(command[:2]))


def test(c):
    names = c.up(PARTITIONS, size=3, heap="320m")
    take = lambda name: patiently("backup", "take", "--to", c.to(name), "--dir", c.path("backups"), "--keep", 1)
    early = c.write(names[0], puts("early", 50))
    for name in names:
        until(lambda: c.read(name, "&token=" + early["token"]) == 200, 60, "the early write at " + name)
    away = [until(lambda: next((n for n in group if c.status(n).get("role") == "standby"), None), 60, "a standby") for group in c.groups.values()]
    others = [name for name in names if name not in away]
    c.kill(*away)

    late = c.write(others[0], puts("late", 50))
    take(others[0])
    c.kill(*c.zs, *others)
    c.wipe(*c.zs, *others)
    c.coordinator(c.zs[0], new=True)
    must("init", "--coordinators", c.ensemble, "--timeout", "90s", "--cluster-id", c.id, "--partitions", PARTITIONS)
    for name in names:
        c.node(name)
    until(lambda: all(map(c.status, names)), 90, "the nodes to start")
    patiently("recover", "--to", c.to(away[0]), "--accept-data-loss", "--new-cluster", "--nodes", ",".join(names))
    c.settle(names)
    c.write(away[0], puts("after", 1))
    status, reply = c.call(away[0], "GET", "/v1/listings/late0?token=" + late["token"])
    if reply.get("code") != "write_lost":
        raise CannotTell("the late write was not given up: %s %s" % (status, reply))

    take(away[0])
    c.write(away[0], puts("last", 1))
    take(away[0])
    listed = must("backup", "verify", "--dir", c.path("backups"))
    say(listed)
    if "cluster %d, snapshot %d of" % (c.id, late["seq"]) not in listed:
        return True, "seq %d is write_lost, and --keep 1 has removed the only backup that had it" % late["seq"]
    if listed.count(": sound") != 2:
        return True, "--keep 1 has not removed the new cluster's older backup"
    return False, "the backup of seq %d, which the recovery gave up, is kept" % late["seq"]


main(test)
