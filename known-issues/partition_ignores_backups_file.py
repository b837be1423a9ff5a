"""A partition's node does not take a lost segment from a backup, if the file has "the name that it has in the backup".

Both nodes of partition 0 lose the same segment. The backup's file is copied into one's directory, as docs/replication.md says. The control
does the same in a cluster of one partition.
"""
import os
import shutil
import time

from rig import CONTROL, CannotTell, main, must, say, tessera, until

PARTITIONS = 1 if CONTROL else 2


def test(c):
    c.up(PARTITIONS)
    prefix, victims = ("", ["p0", "p1"]) if CONTROL else ("p0-", ["a0", "a1"])
    backups = c.path("backups")
    for b in range(12):
        c.write("p0", [{"put": {"id": "a%d-%d" % (b, i), "title": "kettle", "blob": os.urandom(500).hex()}} for i in range(1000)])

    def shared_segment():
        time.sleep(4)
        must("backup", "take", "--to", c.to("p1"), "--dir", backups, "--keep", 1)
        names = [name for name in os.listdir(backups) if name.startswith(prefix + "segment-")]
        return next((name for name in names if all(own(name) in os.listdir(c.path(node)) for node in victims)), None)

    def own(name):
        return name.removeprefix(prefix).split(".")[0]

    saved = until(shared_segment, 60, "a segment with a file of its own")
    c.kill(*victims)
    for node in victims:
        os.remove(os.path.join(c.path(node), own(saved)))
        c.node(node)

    def trouble():
        return [node["trouble"] for node in c.view(victims[0]).get("nodes", []) if node["name"] in victims and own(saved) in (node["trouble"] or "")]

    def whole():
        status, reply = c.call("p0", "POST", "/v1/search", {"fresh": True, "wait_ms": 2000, "limit": 0})
        return status == 200 and reply["total"]["value"] > 0 and len(c.export("p0", fresh=True, fields=[])[1]) == 12000

    say(until(trouble, 90, "the nodes to miss the segment"))
    placed = shutil.copy(os.path.join(backups, saved), c.path(victims[0]))
    say("copied", saved)
    if until(whole, 60):
        return False, "%s mended the cluster" % saved
    say(trouble(), tessera("recover", "--to", c.to(victims[0]), "--accept-data-loss"))
    if not prefix or not os.path.exists(placed):
        raise CannotTell("the cluster is still down")
    os.rename(placed, os.path.join(c.path(victims[0]), saved.removeprefix(prefix)))
    until(whole, 90, "the renamed file to mend the cluster")
    return True, "%s was ignored for over 60 s, with the cluster down; without its %s it mended both nodes" % (saved, prefix)


main(test)
