"""Checks a record of run.py against docs/followers.md:  check.py DIR/record.ndjson"""

import json
import re
import sys
from collections import Counter

WRITERS, WIDTH, MAX_LAG = 4, 8, 5
events = sorted(map(json.loads, open(sys.argv[1])), key=lambda e: e["start"])
broken = []


def require(holds, promise, *evidence):
    if not holds:
        broken.append((promise, evidence))


def notes(what):
    return [e for e in events if e["op"] == "note" and e["what"].startswith(what)]


def counts(listings, event):
    """How many batches of each writer a state has."""
    found = []
    for w in range(WRITERS):
        values = {listings.get(f"w{w}-{j}", {}).get(field) for j in range(WIDTH) for field in ("price", "stock")}
        require(len(values) == 1 and None not in values, "a batch is whole and applied once", w, values, event["node"], event["start"])
        found.append(max(value or 0 for value in values))
    return found


def good(some, op):
    return [e for e in some if e["op"] == op and e["status"] == 200]


def check_history(some, inherited):
    writes = inherited + good(some, "write")
    seqs = [e["answer"]["seq"] for e in writes + good(some, "ballast")]
    require(len(seqs) == len(set(seqs)), "no seq is issued twice")
    answers = {(e["w"], e["n"]): e["answer"] for e in writes}
    for e in good(some, "repeat"):
        require(e["answer"] == answers[e["w"], e["n"]], "a repeat gets the first answer", e, answers[e["w"], e["n"]])
    for e in some:
        if e["op"] in ("write", "repeat", "read") and e["status"] not in (0, 200):
            require(e["answer"].get("retryable"), "a good request gets no final refusal", e)
    tokens = {e["answer"]["token"]: e["answer"]["seq"] for e in writes}

    def check_state(state, snapshot, e):
        for w in range(WRITERS):
            known = [x["n"] for x in writes if x["w"] == w and x["answer"]["seq"] <= snapshot]
            later = [x["n"] for x in writes if x["w"] == w and x["answer"]["seq"] > snapshot]
            require(max(known, default=0) <= state[w] < min(later, default=max(known, default=0) + 2), "a read is one prefix", w, state, snapshot, e["start"])

    for e in good(some, "read"):
        snapshot = e["answer"]["snapshot"]
        check_state(counts({x["id"]: x for x in e["answer"]["listings"]}, e), snapshot, e)
        due = e["start"] - (0 if e["terms"].get("fresh") else MAX_LAG)
        require(snapshot >= max((x["answer"]["seq"] for x in writes if x["end"] < due), default=0), "fresh, and the lag limit", e["node"], e["start"], e["terms"])
        require(snapshot >= tokens.get(e["terms"].get("token"), 0), "a token is honoured", e)
    for e in good(some, "feed"):
        if e["answer"][-1].get("done"):
            if e["whole"]:
                copy.clear()
            for line in e["answer"]:
                if "listing" in line:
                    copy[line["listing"]["id"]] = line["listing"]
                copy.pop(line.get("deleted"), None)
            state = counts(copy, e)
            check_state(state, e["answer"][0]["snapshot"], e)
            require({id for id in copy if id[0] == "m"} == {f"m{w}-{n:.0f}" for w, n in enumerate(state)}, "the feed has no gap", e["node"], e["start"])
    ends = sorted(e["end"] for e in good(some, "write"))
    print("  longest pause of writes: %.1f s" % max(b - a for a, b in zip(ends, ends[1:])))


copy = {}
require(notes("end"), "the run ends")
for e in notes("promoted"):
    require(e["rc"] == 0, "promote succeeds", e)
if era := notes("era"):
    old, new = [e for e in events if e["start"] < era[0]["start"]], [e for e in events if e["start"] >= era[0]["start"]]
    shared = int(re.search(r"after seq (\d+)", notes("promoted")[0]["said"])[1])
    kept = notes("kept")[0]["counts"]
    check_history(old, [])
    inherited = [e for e in good(old, "write") if e["answer"]["seq"] <= shared]
    check_history(new, inherited)
    print(f"  {len(good(old, 'write')) - len(inherited)} acknowledged batches lost, promoted in {era[0]['start'] - notes('lost')[0]['start']:.1f} s")
    for e in good(old, "write"):
        require((e["answer"]["seq"] <= shared) == (e["n"] <= kept[e["w"]]), "just the writes after the named seq are lost", e)
    for e in good(old, "read"):
        require(e["node"][-4:-2] != "76" or e["answer"]["snapshot"] <= shared, "what the follower has shown is kept", e)
    for e in new:
        if e["op"] == "old-token":
            require(e["status"] == 200 if e["seq"] <= shared else e["answer"].get("code") == "write_lost", "just lost tokens get write_lost", e)
        elif e["op"] == "old-key":
            require(not e["answer"].get("never_applied"), "settle vouches for no earlier try", e)
            require((e["status"] == 200) == (e["seq"] <= shared), "just kept keys are answered", e)
    require(min(e["answer"]["seq"] for e in good(new, "write")) > max(e["answer"]["seq"] for e in good(old, "write")), "seq jumps")
    require(notes("returned")[0]["all_deposed"] and {e["seq"] for e in notes("deposed")} == {shared}, "the old region is deposed")
    for d in notes("deposed"):
        require(not [e for e in good(new, "old-write") + good(new, "old-read") if e["node"] == d["node"] and e["start"] > d["start"]], "a deposed node refuses")
else:
    check_history(events, [])
    require(not [e for e in events if e["op"] == "feed" and 400 <= e["status"] < 429], "the feed's positions stay good")
for export in good(events, "rest"):
    rest = {line["listing"]["id"]: line["listing"] for line in export["answer"] if "listing" in line}

    def is_kept(e):
        return e["status"] == 200 and not (era and shared < e["answer"]["seq"] < shared + 10**6)

    for u in range(3):
        tries = [e for e in events if e["op"] == "keyless" and e["u"] == u]
        doubtful = [e for e in tries if e["status"] in (0, 500, 504) and e["answer"]["code"] != "ConnectionRefusedError"]
        least = sum(map(is_kept, tries))
        require(least <= rest[f"u{u}"]["stock"] <= least + len(doubtful), "a write without a key is applied once, and a refused one never", least, len(doubtful), rest[f"u{u}"])
    raced = {e["n"]: e for e in events if e["op"] == "raced"}
    for e in events:
        if e["op"] in ("raced", "settle") and is_kept(e):
            require(f"r{e['n']}" in rest, "an acknowledged write is kept", e)
        if e["op"] == "settle" and e["answer"].get("never_applied"):
            require(f"r{e['n']}" not in rest and raced.get(e["n"], {}).get("status") != 200, "never_applied is true", e, raced.get(e["n"]))
for e in events:
    if notes("end") and e["start"] >= notes("end")[0]["start"] and e["op"] in ("read", "feed", "rest"):
        require(e["status"] in (200, 410), "all nodes serve in the end", e["node"], e["answer"])
print(" ", dict(sorted(Counter(f"{e['op']} {e['answer'].get('code') if e['status'] != 200 else 'ok'}" for e in events if e["op"] != "note").items())))
for promise, evidence in broken[:10]:
    print("BROKEN:", promise, str(evidence)[:400])
print(f"{len(broken)} violations")
sys.exit(bool(broken))
