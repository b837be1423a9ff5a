"""upgrade.py OLD NEW DIR PARTITIONS: follows docs/upgrading.md under load, and checks every answer against a model.

Each batch also adds 1 to a counter, so a repeat or a loss shows. After the rise it re-indexes, adds a vector field and kills everything.
"""

import bisect
import collections
import random
import sys
import threading
import time

from rig import Cluster, call, run, say, until, write

OLD, NEW, DIRECTORY, PARTITIONS = *sys.argv[1:4], int(sys.argv[4])
GROUPS = [[]] if PARTITIONS == 1 else [["--partition", p] for p in ["primary", *range(PARTITIONS)]]
ROWS = [list(range(row * len(GROUPS), (row + 1) * len(GROUPS))) for row in range(3)]
NODES = [n for row in ROWS for n in row]
BASE, LISTINGS = 21000, 3000
PORTS = [BASE + n for n in NODES]
WORDS = "red blue green steel oak kettle table lamp chair mug".split()
batches, reads, refusals, waits, failures = {}, [], collections.Counter(), [], []
acknowledged, phase, done = 0, "before", threading.Event()


def listing(rng, i):
    title = " ".join(rng.sample(WORDS, 3))
    return {"id": f"a{i}", "title": title, "brand": f"b{rng.randrange(9)}", "stock": rng.randrange(9), "popularity": i}


def commit(lines):
    global acknowledged
    began = time.monotonic()
    seq = write(random.sample(PORTS, len(PORTS)), lines)["seq"]
    waits.append((round(time.monotonic() - began, 1), phase))
    assert batches.setdefault(seq, lines) is lines, f"two batches have seq {seq}"
    acknowledged = max(acknowledged, seq)


def update(rng):
    lines = [{"patch": {"id": "counter"}, "add": {"stock": 1}}]
    for i in {int(LISTINGS * rng.random() ** 2) for _ in range(20)}:
        patch = {"patch": {"id": f"a{i}", "stock": rng.randrange(9)}}
        lines.append(rng.choice([{"put": listing(rng, i)}] * 2 + [patch] * 2 + [{"delete": {"id": f"a{i}"}}]))
    if rng.random() < 0.02:
        lines = [{"delete_where": {"brand": f"b{rng.randrange(9)}", "stock": 0}}]
    commit(lines)


def read(rng, port=None):
    floor, word = acknowledged, None if port or rng.random() < 0.03 else rng.choice(WORDS)
    search = {"q": word, "filter": {"stock": {"gt": 0}}, "sort": "popularity:desc", "limit": 20}
    path, body = ("/v1/search", search) if word else ("/v1/export", {})
    status, lines = call(port or rng.choice(PORTS), "POST", path, body | {"fresh": True, "wait_ms": 2000})
    if status != 200 or not (word or lines[-1].get("done")):
        refusals[phase, lines[-1].get("error", lines[-1]).get("code")] += 1
        return False
    found = lines[0]["hits"] if word else [line["listing"] for line in lines if "listing" in line]
    reads.append((lines[0]["snapshot"], floor, word, found))
    return True


def loop(step):
    rng = random.Random()
    try:
        while not done.wait(0.04):
            step(rng)
    except Exception as e:
        failures.append(e)


def apply(model, line):
    if "put" in line:
        model[line["put"]["id"]] = line["put"]
    elif "delete" in line:
        model.pop(line["delete"]["id"], None)
    elif "delete_where" in line:
        for key in [key for key, held in model.items() if line["delete_where"].items() <= held.items()]:
            del model[key]
    elif held := model.get(line["patch"]["id"]):
        model[held["id"]] = held | ({"stock": held["stock"] + 1} if "add" in line else line["patch"])


def wrong_answers():
    model, seqs, applied, wrong = {}, sorted(batches), 0, 0
    for snapshot, floor, word, found in sorted(reads, key=lambda r: r[0]):
        upto = bisect.bisect(seqs, snapshot)
        for line in (line for seq in seqs[applied:upto] for line in batches[seq]):
            apply(model, line)
        applied = upto
        wanted = [x for x in model.values() if not word or (x["stock"] > 0 and word in x["title"].split())]
        wanted.sort(key=lambda x: -x["popularity"])
        wrong += snapshot < floor or found != (wanted[:20] if word else wanted)
    return wrong


def start(cluster, release, nodes):
    for n in nodes:
        cluster.node(release, n, "--index-memory", "256MiB", *GROUPS[n % len(GROUPS)])


def enter(name):
    global phase
    phase = name
    say(name, len(batches), "batches,", len(reads), "reads")


with Cluster(DIRECTORY, BASE) as cluster:
    for i in (1, 2, 3):
        cluster.coordinator(OLD, i, "--new")
    run(OLD, "init", "--coordinators", cluster.ensemble, "--partitions", PARTITIONS, "--timeout", "3m")
    start(cluster, OLD, NODES)
    run(OLD, "status", "--to", cluster.to(0), "--wait", "4m")
    commit([{"put": {"id": "counter", "title": "counter", "stock": 0, "popularity": -1}}])
    commit([{"put": listing(random, i)} for i in range(LISTINGS)])
    threads = [threading.Thread(target=loop, args=[step], daemon=True) for step in (update, update, read, read)]
    for thread in threads:
        thread.start()
    time.sleep(5)
    run(OLD, "backup", "take", "--to", cluster.to(0), "--dir", f"{DIRECTORY}/backups")
    old_formats = cluster.get(0, "/v1/cluster")["formats"]
    for i, row in enumerate(ROWS, 1):
        enter(f"row {i}")
        # The last row stops together, and the others go one node at a time.
        for step in [row] if row is ROWS[-1] else [[n] for n in row]:
            cluster.stop(*(f"n{n}" for n in step))
            if step[0] == row[0]:
                cluster.stop(f"c{i}")
                cluster.coordinator(NEW, i)
            start(cluster, NEW, step)
            for n in step:
                run(NEW, "status", "--to", cluster.to(n), "--wait", "4m")
    enter("upgraded")
    until("the rise", lambda: cluster.get(0, "/v1/cluster").get("formats", old_formats) != old_formats)
    enter("risen")
    say(old_formats, cluster.get(0, "/v1/cluster")["formats"], run(NEW, "reindex", "--to", cluster.to(0)))
    vector = {"fields": {"look": {"type": "vector", "dimensions": 4}}}
    say(call(BASE, "PATCH", "/v1/config/schema", vector))
    until("the new field", lambda: "look" in cluster.get(0, "/v1/config").get("schema", {}).get("fields", {}))
    done.set()
    for thread in threads:
        thread.join()
    commit([{"patch": {"id": "counter", "look": [127, 0, 0, 0]}}])
    similar = {"similar": {"field": "look", "vector": [1, 0, 0, 0]}, "fresh": True, "wait_ms": 5000}
    say(call(BASE, "POST", "/v1/search", similar))
    say(run(NEW, "backup", "verify", "--dir", f"{DIRECTORY}/backups"))
    enter("killed")
    cluster.kill()
    for i in (1, 2, 3):
        cluster.coordinator(NEW, i)
    start(cluster, NEW, NODES)
    for port in PORTS:
        until("an export", lambda port=port: read(random, port))
wrong = wrong_answers()
say(f"{len(batches)} batches, {len(reads)} reads, {sum(not r[2] for r in reads)} of them exports, {wrong} wrong")
say("slowest writes", sorted(waits)[-5:], "refused reads", dict(refusals), "failures", failures)
del batches[sorted(batches)[len(batches) // 2]]
say("with one batch taken from the model:", wrong_answers(), "wrong")
sys.exit(bool(wrong or failures))
