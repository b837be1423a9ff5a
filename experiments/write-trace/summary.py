"""Sums up a run of a build with trace.patch: summary.py OUT SECONDS [NODE].

It covers the last SECONDS of writes. `Found` is a flush's look-ups, `Flush` its serial step and `Amendments` its building.
A line with @ is where the loop was while one task took over 10 ms.
"""
import collections
import csv
import re
import sys

out, seconds, node = sys.argv[1], int(sys.argv[2]), (sys.argv[3:] or ["0"])[0]
WANTED = ("updates/s|ack p(50|99) ms|ack missed|searchable (p99|max)|searches/s|search p99|(primary|replica|driver) cores"
          "|driver late|first load|shipped|^segments$|^wrong")
table = [re.sub(r"\s\s+", " ", line.strip()) for line in open(f"{out}/table.txt")]
print("; ".join(line for line in table[1:] if re.search(WANTED, line)))
rows = list(csv.DictReader(open(f"{out}/tessera-0.csv")))
print("most segments:", max(float(row["segments"] or 0) for row in rows[-seconds:]))
print("ack p99 by second:", " ".join(str(round(min(9999, float(row["ack_p99_ms"] or 0)))) for row in rows[:100]))
log = open(f"{out}/logs/tessera-0/server-{node}.log").read()
events = [(int(at), kind, int(micros) / 1000) for at, kind, micros in re.findall(r"^T (\d+) (\S+) (\d+)$", log, re.M)]
events += [(int(at), "gc", float(took)) for at, took in re.findall(r"^\[(\d+)ms\].*Pause.* ([\d.]+)ms$", log, re.M)]
flushes = [at for at, kind, _ in events if kind == "log"]
end = flushes[-20] - 1000
took = collections.defaultdict(list)
for at, kind, millis in events:
    if end - 1000 * seconds < at <= end:
        took[kind].append(millis)
print("step count mean p99 max")
for kind, times in sorted(took.items(), key=lambda each: -sum(each[1]))[:14]:
    times.sort()
    print(kind, len(times), *([] if kind[0] == "@" else [f"{sum(times) / len(times):.1f}", round(times[len(times) * 99 // 100]), round(times[-1])]))
print(*[line[-210:] for line in log.splitlines() if "took over" in line][-2:], sep="\n")
