#!/usr/bin/env python3
"""replica_seconds.py PID PORT: watches a node on this machine until it ends, and then prints its means over
30 s and its worst seconds: searches, those over 20 ms, µs for each on the loops, segments, and hundredths of a core."""
import collections, glob, re, sys, time, urllib.request

GROUPS = {"http": "http", "copy": "copy", "mainten": "maint", "loop": "loop", "peer": "peer", "Compiler": "jit", "GC Th": "gc",
          "G1 ": "gc", "merge": "rounds", "flush": "rounds", "searches": "long", "disk-reads": "long", "promoter": "maint"}
pid, port = sys.argv[1:3]
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def totals():
    found = {}
    for task in glob.glob(f"/proc/{pid}/task/*"):
        try:
            name, (ran, waited, _) = open(task + "/comm").read(), open(task + "/schedstat").read().split()
        except OSError:
            continue
        group = next((short for part, short in GROUPS.items() if part in name), "rest")
        found[task, group] = int(ran) / 1e7
        found[task, "wait"] = int(waited) / 1e7 * (group == "http")
    text = opener.open(f"http://127.0.0.1:{port}/metrics", timeout=5).read().decode()
    metric = lambda name: float((re.search(f"^tessera_{name} (.+)", text, re.M) or [0, 0])[1])
    found[0, "n"] = metric('request_seconds_count{route="search"}')
    found[0, "late"] = found[0, "n"] - metric('request_seconds_bucket{route="search",le="0.02"}')
    return found, metric("segments")


def show(start, rows):
    mean = lambda name: sum(row[name] for row in rows) / len(rows)
    micros = 1e4 * mean("http") / max(1, mean("n"))
    print(start, *(round(x) for x in (mean("n"), mean("late"), micros, *map(mean, COLUMNS))))


COLUMNS = ["segs", "http", "wait", "copy", "maint", "loop", "peer", "jit", "gc", "rounds", "long", "rest"]
seconds, before = [], None
while glob.glob(f"/proc/{pid}/task/*"):
    try:
        now, segments = totals()
        row = collections.Counter(segs=segments)
        for key in now if before else []:
            row[key[1]] += now[key] - before.get(key, 0)
        seconds += [row] * (row["n"] > 100)
        before = now
    except OSError:
        pass
    time.sleep(1 - time.time() % 1)
print("s n late us", *COLUMNS)
for start in range(60, len(seconds), 30):
    show(start, seconds[start : start + 30])
print("worst")
for second in sorted(sorted(range(152, len(seconds)), key=lambda i: -seconds[i]["late"])[:16]):
    show(second, [seconds[second]])
