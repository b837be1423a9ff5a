#!/usr/bin/env python3
"""Usage: summarise.py FROM TO HOST_DIRECTORY...

Prints where the time went between two Unix times. Each directory has a host's samples.jsonl.gz, from
sample_host.py, and perhaps the trace.txt.gz of a node that was built with trace.patch.
"""
import gzip
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import fmean

START, END = float(sys.argv[1]), float(sys.argv[2])
HOSTS = {int(directory.name.split("-")[1]): directory for directory in map(Path, sys.argv[3:])}
TICKS_PER_SECOND = 100
SECTOR_BYTES = 512


def at(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def spread(name: str, values: Sequence[float]) -> None:
    if values:
        print(f"  {name:42} mean {fmean(values):9.2f}", *(f"p{100 * share:g} {at(values, share):9.2f}" for share in (.5, .9, .99, 1)))


def lines(file: Path) -> list[str]:
    return gzip.decompress(file.read_bytes()).decode().splitlines() if file.exists() else []


def use_of(directory: Path) -> tuple[str, dict[str, float]]:
    samples = [each for each in map(json.loads, lines(directory / "samples.jsonl.gz")) if START <= each["time"] <= END]
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    user, nice, system, idle, on_disk, irq, soft_irq, stolen = (
        (after - before) / TICKS_PER_SECOND / seconds for before, after in zip(first["cpu"][:8], last["cpu"]))

    def rate(kind: str, column: int) -> float:
        return max((row[column] - first[kind][name][column]) / seconds for name, row in last[kind].items() if name != "lo")

    use = {"cores busy": user + nice + system + irq + soft_irq, "cores stolen": stolen, "cores idle": idle,
           "cores idle for the disk": on_disk, "MB/s in": rate("net", 0) / 1e6, "MB/s out": rate("net", 1) / 1e6,
           "MB/s written": rate("disk", 1) * SECTOR_BYTES / 1e6, "MB/s read": rate("disk", 0) * SECTOR_BYTES / 1e6,
           "disk busy %": rate("disk", 2) / 10}
    threads: Counter[str] = Counter()
    for before, after in zip(samples, samples[1:]):
        for name, millis in after["running"].items():
            threads[name.split("-", 2)[-1] if name.startswith("node-") else name] += max(0, millis - before["running"].get(name, 0))
    use["cores of the process"] = threads.total() / 1000 / seconds
    use |= {f"  thread {name}": millis / 1000 / seconds for name, millis in threads.items()}
    return last["status"].get("role", "driver"), use


def print_machines(uses: dict[int, tuple[str, dict[str, float]]]) -> None:
    for role in sorted({role for role, _ in uses.values()}):
        own = [use for its, use in uses.values() if its == role]
        print(f"{role}, {len(own)} machines")
        for name in dict.fromkeys(name for use in own for name in use):
            values = [use.get(name, 0) for use in own]
            if fmean(values) >= .02 or "thread" not in name:
                spread(name, values)


def print_arrivals(name: str, arrivals: list[list[float]]) -> None:
    for label, share in ("half", .49), ("90%", .89), ("the last", 1):
        spread(f"ms until {label} had {name}", [at(each, share) / 1000 for each in arrivals])


def print_last(counts: Counter[int], stolen: dict[int, float]) -> None:
    print("  most often last:", ", ".join(
        f"host {host} {100 * count / counts.total():.0f}% ({stolen[host]:.1f} cores stolen)" for host, count in counts.most_common(6)))


def print_waves(waves: list[list[list[str]]], stolen: dict[int, float]) -> None:
    """An ask is its node, its reply's arrival, its sending, its time in a queue, at work and on a core, and its bytes."""
    print_arrivals("answered", [[float(ask[1]) for ask in wave] for wave in waves])
    spread("ms on a core, all asks of a wave", [sum(max(0, int(ask[5])) for ask in wave) / 1000 for wave in waves])
    spread("KB in a wave's replies", [sum(int(ask[6]) for ask in wave) / 1000 for wave in waves])
    slow = at((int(wave[-1][1]) for wave in waves), .99)
    for label, asks in (("the first 90% of the asks", [ask for wave in waves for ask in wave[:int(.9 * len(wave))]]),
                        ("the last ask", [wave[-1] for wave in waves]),
                        ("the last ask of the slowest 1%", [wave[-1] for wave in waves if int(wave[-1][1]) >= slow])):
        arrived, sent, queued, took, computed = (fmean(max(0, int(ask[column])) for ask in asks) / 1000 for column in range(1, 6))
        moved = fmean(int(ask[5]) < 0 for ask in asks)
        print(f"  {label}: {arrived:.2f} ms = unsent {sent:.2f} + queued {queued:.2f} + computing {computed:.2f} + begun, off a core or on "
              f"another thread {took - computed:.2f} + in transit {arrived - sent - queued - took:.2f}; {100 * moved:.1f}% changed threads")
    print_last(Counter(int(wave[-1][0].split("-")[1]) for wave in waves), stolen)


def main() -> None:
    uses = {host: use_of(directory) for host, directory in HOSTS.items()}
    print_machines(uses)
    stolen = {host: use["cores stolen"] for host, (_, use) in uses.items()}
    traces: defaultdict[str, list[list[str]]] = defaultdict(list)
    for directory in HOSTS.values():
        for millis, kind, *rest in map(str.split, lines(directory / "trace.txt.gz")):
            if START <= int(millis) / 1000 <= END:
                traces[kind].append(rest)
    for kind in "rounds", "votes", "syncs_of_the_log":
        steps = [dict(stage.split("=") for stage in step) for step in traces[kind]]
        print(f"{kind}, {len(steps)}")
        spread("ms in all", [sum(map(int, step.values())) / 1000 for step in steps])
        for stage in dict.fromkeys(stage for step in steps for stage in step):
            spread(f"ms {stage}", [int(step.get(stage, 0)) / 1000 for step in steps])
    partitions = max(map(len, traces["voted"]))
    ballots = [{int(vote.split("=")[0]): float(vote.split("=")[1]) for vote in step} for step in traces["voted"] if len(step) == partitions]
    print(f"rounds with every partition, {len(ballots)}")
    print_arrivals("voted", [list(each.values()) for each in ballots])
    first_row = min(host for host, (role, _) in uses.items() if role == "builder")
    print("  most often last, with the cores stolen from its two machines:", ", ".join(
        f"partition {partition} {100 * count / len(ballots):.0f}% "
        f"({stolen[first_row + partition]:.1f}, {stolen[first_row + partitions + partition]:.1f})"
        for partition, count in Counter(max(each, key=each.__getitem__) for each in ballots).most_common(6)))
    waves = [[ask.split(",") for ask in wave] for wave in traces["SEARCH"] if len(wave) == partitions]
    print(f"traced first waves, {len(waves)}; later ones, {len(traces['FOLLOW_UP'])}")
    if waves:
        print_waves(waves, stolen)
        spread("ms of a later wave", [int(wave[-1].split(",")[1]) / 1000 for wave in traces["FOLLOW_UP"]])


main()
