"""A promoted cluster is restored from its backup. A follower of the restored one is then promoted, and takes writes.

0.6.0 gave one of its new segments the name of an old one, so a write changed another listing, and then its nodes ended.

    upgraded    0.6.0 does all that, and this release must open what it leaves
    larger      the new segment has more listings than the old
    idle        0.6.0 is left to write a checkpoint with both
    FILE.zip    keeps the directory that 0.6.0 leaves, as a fixture

With --control the first cluster is never promoted.
"""
import json
import re
import shutil
import time

from rig import ARGUMENTS, CONTROL, PORT, TESSERA, CannotTell, Cluster, earlier, main, must, puts, say, until

PROGRAM = earlier("edd1c13b") if "upgraded" in ARGUMENTS else TESSERA
# So small a segment is left alone by merges.
TUNING = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Dtessera.tuning.inlineMergeBytes=8192"


def new_cluster(number):
    cluster = Cluster(PORT + 100 * number)
    cluster.program = PROGRAM
    return cluster


def follower_of(source, number):
    follower = new_cluster(number)
    follower.create("--follow", source.to("p0"))
    return start(follower)


def start(cluster):
    cluster.java, cluster.names = lambda name: TUNING, ["p0", "p1"]
    for name in cluster.names:
        cluster.node(name)
    cluster.settle(cluster.names)
    return cluster


def segments(cluster):
    return [each["name"] for each in cluster.get("p0", "/v1/storage").get("segments", [])]


def stocks(cluster, name):
    return sorted((line["listing"]["id"], line["listing"].get("stock", 0)) for line in cluster.export(name, fresh=True)[1] if "listing" in line)


def test(_):
    first = new_cluster(0)
    first.create("--pin-lease", "2s")
    owner = start(first)
    if not CONTROL:
        owner = follower_of(first, 1)
        must("promote", "--to", owner.to("p0"), "--timeout", "90s", program=PROGRAM)
    batches = [puts("old", 60, description="tin " * 200)]
    owner.write("p0", batches[0])
    must("backup", "take", "--to", owner.to("p0"), "--dir", first.path("backups"), program=PROGRAM)
    for cluster in {first, owner}:
        cluster.kill(*cluster.procs)

    restored = new_cluster(2)
    restored.coordinators()
    must("restore", "--from", first.path("backups"), "--coordinators", restored.ensemble, "--name", "p0", "--data", restored.path("p0"), program=PROGRAM)
    last = follower_of(start(restored), 3)
    must("promote", "--to", last.to("p0"), "--timeout", "90s", program=PROGRAM)
    restored.kill(*restored.procs)
    batches.append(puts("new", 90 if "larger" in ARGUMENTS else 20, description="tin " * 800))
    last.write("p0", batches[1])
    say(segments(last))
    if PROGRAM != TESSERA and not CONTROL and len(set(segments(last))) != 1:
        raise CannotTell("0.6.0 gave the two segments different names")
    smaller = "old" if "larger" in ARGUMENTS else "new"
    changes = [{"delete": {"id": smaller + "3"}}, {"put": {"id": smaller + "5", "stock": 5}}, {"patch": {"id": smaller + "7", "stock": 7}}]
    last.write("p0", changes)
    wanted = {line["put"]["id"]: 0 for batch in batches for line in batch} | {smaller + "5": 5, smaller + "7": 7}
    del wanted[smaller + "3"]

    if PROGRAM != TESSERA:
        if "idle" in ARGUMENTS:
            time.sleep(20)
        else:
            for batch in range(30):
                if last.try_write("p0", [{"delete": {"id": "none"}}] + puts("later", 1))[0] != 200:
                    break
            wanted["later0"] = 0
        say("0.6.0 has ended:", last.ended())
        last.kill(*last.names)
        for archive in (word for word in ARGUMENTS if word.endswith(".zip")):
            shutil.make_archive(archive.removesuffix(".zip"), "zip", last.path("p0"))
        last.program = TESSERA
        start(last)
        doubted = until(lambda: [id for name in last.names for ids in re.findall(r"two segments one name.*?(\[.*])", last.log(name)) for id in json.loads(ids)], 20) or []
        found = stocks(last, "p0")
        say("in doubt:", doubted)
        if len(dict(found)) < len(found):
            return True, "an id is there twice"
        if wrong := {id for id in wanted.keys() | dict(found).keys() if wanted.get(id, "absent") != dict(found).get(id, "absent")} - set(doubted):
            return True, "%s are wrong, and not named" % sorted(wrong)
        last.write("p0", [{"put": {"id": id, "stock": wanted[id]}} if id in wanted else {"delete": {"id": id}} for id in doubted] or changes)

    for batch in range(30):
        last.write("p0", puts("more%d-" % batch, 20), required=False)
        wanted |= {"more%d-%d" % (batch, n): 0 for n in range(20)}
        if last.ended():
            return True, "these nodes ended: %s" % last.ended()
    last.kill("p1")
    last.wipe("p1")
    last.node("p1")
    last.settle(last.names)
    wrong = [name for name in last.names if stocks(last, name) != sorted(wanted.items())]
    return wrong, "%s differ from what was written; the segments are %s" % (wrong or "no nodes", segments(last))


main(test)
