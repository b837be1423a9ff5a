"""Do consumers of the feed of changes equal whole exports, while nodes are killed, paused and restarted under load?

    TESSERA=bin/tessera PYTHONPATH=known-issues python3 experiments/changes_under_faults.py PARTITIONS SECONDS [SEED]

Each HTTP consumer is compared after every step, with a whole export at the step's own snapshot. One more consumer is the
manual's pair of commands. A 410 counts as a failure, since none of these faults may lose changes. See journal/testing-the-feed.md.
"""
import collections
import json
import random
import signal
import threading
import time

from rig import ARGUMENTS, main, say, tessera, until

PARTITIONS, SECONDS, SEED = (int(word) for word in (ARGUMENTS + ["1"])[:3])
IDS = 3000
SELECTIONS = [{}, {"filter": {"stock": {"lt": 5}}, "fields": ["price", "note"]},
              {"filter": {"title": {"words": "red"}}, "exclude": {"condition": "draft"}}]
counts, failures, stopping = collections.Counter(), [], threading.Event()


def line(r, clock):
    """Ids with a v have versions, which come late, so that filters keep puts out and patches bring them back."""
    id = r.choice("uv") + str(int(IDS * r.random() ** 2))
    late = {"version": max(0, clock - r.randrange(60))} if id[0] == "v" else {}
    fields = {"title": r.choice(["red", "blue"]) + " kettle", "stock": r.randrange(10), "price": r.randrange(4), "seller": "s%d" % r.randrange(40),
              "condition": r.choice(["draft", "new"]), "note": r.choice(["a", "b", "c" * 300])}
    name, kind = r.choice(list(fields)), r.random()
    if kind < 0.4:
        return {"put": {"id": id} | fields} | late
    if kind < 0.9:
        return {"patch": {"id": id, name: r.choice([fields[name]] * 5 + [None])}} | late
    return {"delete": {"id": id}} | late


def by_filter(r, clock):
    seller = {"seller": "s%d" % r.randrange(40)}
    return r.choice([{"delete_where": seller | {"condition": "draft"}, "version": clock}, {"delete_where": seller | {"stock": 3}},
                     {"patch_where": {"stock": r.randrange(10)}, "add": {"stock": r.choice([-1, 1])}},
                     {"patch_where": seller, "set": {"title": r.choice(["red", "blue"]) + " pot"}}])


def write(c, r):
    while not stopping.is_set():
        clock = int(time.time() * 10)
        batch = [line(r, clock) for _ in range(r.choice([1, 20, 150]))]
        if r.random() < 0.25:
            batch.insert(r.randrange(len(batch) + 1), by_filter(r, clock))
        status, _ = c.try_write(r.choice(c.names), batch, timeout=5)
        counts["batches %d" % status] += 1
        counts["lines"] += len(batch) * (status == 200)
        time.sleep(0.01 if status == 200 else 0.2)


def export(c, r, request):
    """(token, lines), or None if it was not whole."""
    status, text = c.call(r.choice(c.names), "POST", "/v1/export", request | {"wait_ms": 2000}, timeout=8, raw=True)
    if status == 400 or (status == 410 and "since" in request):
        failures.append(text)
    if status != 200 or '"done":true' not in text[-60:]:
        return None
    lines = [json.loads(each) for each in text.splitlines()]
    return lines[0]["token"], [each for each in lines if "listing" in each or "deleted" in each]


def compare(who, copy, whole):
    wrong = sorted(id for id in copy.keys() | whole.keys() if copy.get(id) != whole.get(id))
    counts["compared " + who] += 1
    if wrong:
        failures.append("%s: %d differ, as %s: %s for %s" % (who, len(wrong), wrong[0], copy.get(wrong[0]), whole.get(wrong[0])))


def by_id(lines):
    return {each["listing"]["id"]: each["listing"] for each in lines}


def consume(c, r, selection):
    token, lines = until(lambda: export(c, r, selection | {"fresh": True}), 60, "an export")
    copy, is_last = by_id(lines), False
    while not is_last:
        is_last = stopping.is_set()
        token, lines = until(lambda: export(c, r, selection | {"since": token, "fresh": is_last}), 120, "the changes")
        for each in lines:
            if "deleted" in each:
                copy.pop(each["deleted"], None)
            else:
                copy[each["listing"]["id"]] = each["listing"]
        counts["changes"] += len(lines)
        if whole := until(lambda: export(c, r, selection | {"at": token}), 3):
            compare("over HTTP", copy, by_id(whole[1]))
        time.sleep(r.choice([0.1, 0.5, 4]))


def consume_by_command(c, r):
    first, changes, token = c.path("all.ndjson"), c.path("changes.ndjson"), c.path("token")
    until(lambda: tessera("export", first, "--no-versions", "--save-token", token, "--to", c.to(r.choice(c.names)))[0] == 0, 90, "the command")
    copy, is_last = {each["id"]: each for each in map(json.loads, open(first))}, False
    while not is_last:
        is_last = stopping.is_set()
        code, said = tessera("export", changes, "--since", open(token).read().strip(), "--save-token", token, "--to", c.to(r.choice(c.names)))
        counts["commands %s" % code] += 1
        if code != 0:
            say(said)
            is_last = False
            continue
        for each in map(json.loads, open(changes)):
            if "delete" in each:
                copy.pop(each["delete"]["id"], None)
            else:
                copy[each["put"]["id"]] = each["put"]
        if whole := until(lambda: export(c, r, {"at": open(token).read().strip()}), 3):
            compare("by command", copy, by_id(whole[1]))


def guarded(work, *arguments):
    try:
        work(*arguments)
    except Exception as error:
        failures.append(repr(error))


def test(c):
    c.up(PARTITIONS, size=3)
    r = random.Random(SEED)
    jobs = [(write,), (write,), (consume_by_command,)] + [(consume, selection) for selection in SELECTIONS]
    threads = [threading.Thread(target=guarded, args=(work, c, random.Random(r.random()), *more), daemon=True) for work, *more in jobs]
    for thread in threads:
        thread.start()
    end = time.time() + SECONDS
    while time.time() < end and not failures:
        time.sleep(3)
        group = r.choice(list(c.groups))
        name = (r.random() < 0.7 and c.leader(group)) or r.choice(c.groups[group])
        fault = r.choice(["kill", "kill", "pause", "restart", "wipe", "kill group"])
        names = c.groups[group] if fault == "kill group" else [name]
        say(fault, names, dict(counts))
        counts[fault] += 1
        if fault == "pause":
            c.send(signal.SIGSTOP, name)
            time.sleep(5)
            c.send(signal.SIGCONT, name)
        else:
            c.stop(*names, how=signal.SIGTERM if fault == "restart" else signal.SIGKILL)
            if fault == "wipe":
                c.wipe(name)
            for each in names:
                c.node(each)
        c.settle(c.names, fail_over=True)
    stopping.set()
    for thread in threads:
        thread.join(150)
    failures.extend(["a consumer never ended"] * any(thread.is_alive() for thread in threads))
    return failures, "%s %s" % (failures[:3], dict(counts))


main(test)
