"""earlier.py OLD NEW DIR PARTITIONS: what OLD stored, killed without warning, and its backup must open whole on NEW."""

import random
import sys

from rig import Cluster, call, run, say, until, write

OLD, NEW, DIRECTORY, PARTITIONS = *sys.argv[1:4], int(sys.argv[4])
NODES, BASE = range(2 if PARTITIONS == 1 else 2 * PARTITIONS + 2), 23000
PORTS = [BASE + n for n in NODES]
model, rng = {}, random.Random(1)


def update(count):
    lines = []
    for key in (f"a{i}" for i in rng.sample(range(5000), count)):
        if key not in model or rng.random() < 0.3:
            model[key] = {"id": key, "title": rng.choice(["Red kettle", "Oak table"]), "stock": 1, "note": {"n": [key]}}
            lines.append({"put": model[key]})
        elif rng.random() < 0.7:
            model[key] = model[key] | {"stock": rng.randrange(99)}
            lines.append({"patch": {"id": key, "stock": model[key]["stock"]}})
        else:
            lines.append({"delete": {"id": model.pop(key)["id"]}})
    write(PORTS, lines)


def compare(port, wanted):
    def exported(terms):
        lines = call(port, "POST", "/v1/export", terms | {"fresh": True})[1]
        return lines[-1].get("done") and {x["listing"]["id"]: x["listing"] for x in lines if "listing" in x}

    assert until("an export", lambda: exported({})) == wanted
    kettles = {key: x for key, x in wanted.items() if "kettle" in x["title"] and x["stock"] > 5}
    assert until("a search", lambda: exported({"q": "kettle", "filter": {"stock": {"gt": 5}}})) == kettles


def start(cluster, release, *first):
    for i in (1, 2, 3):
        cluster.coordinator(release, i, *first)
    if first:
        run(release, "init", "--coordinators", cluster.ensemble, *(["--partitions", PARTITIONS] * (PARTITIONS > 1)))
    for n in NODES:
        cluster.node(release, n)
    for n in NODES:
        until("a node", lambda n=n: cluster.get(n, "/v1/status").get("serving"))


with Cluster(DIRECTORY, BASE) as cluster:
    start(cluster, OLD, "--new")
    for _ in range(60):
        update(300)
    run(OLD, "backup", "take", "--to", cluster.to(1), "--dir", f"{DIRECTORY}/backups")
    backed_up = dict(model)
    for _ in range(20):
        update(300)
    cluster.kill()
    start(cluster, NEW)
    for _ in ("as it was", "after a further write"):
        for port in PORTS:
            compare(port, model)
        update(300)
say(OLD, "the directories hold", len(model), run(NEW, "backup", "verify", "--dir", f"{DIRECTORY}/backups"))
try:
    restored = ["--dir", f"{DIRECTORY}/restored"]
    run(NEW, "cluster", "up", *restored, "--from", f"{DIRECTORY}/backups", "--replicas", 1, "--base-port", BASE + 100)
    compare(BASE + 100, backed_up)
    say(OLD, "the backup holds", len(backed_up))
finally:
    run(NEW, "cluster", "down", *restored)
