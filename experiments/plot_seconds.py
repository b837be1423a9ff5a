#!/usr/bin/env python3
"""Plots the CSV files of one run's drivers through its faults. Needs matplotlib."""
import argparse
import csv
from math import nan

from matplotlib import pyplot

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("picture")
parser.add_argument("drivers", nargs="+", help="slice 0 first")
parser.add_argument("--mark", nargs=2, action="append", default=[], metavar=("SECOND", "LABEL"))
args = parser.parse_args()


def read(path):
    with open(path) as lines:
        rows = [{name: float(value or nan) for name, value in row.items()} for row in csv.DictReader(lines)]
    return [row for row in rows if row["second"] >= 1]


drivers = [read(path) for path in args.drivers]
writer = drivers[0]
panels = {
    "search p99, worst driver (ms)": [max(row["search_p99_ms"] for row in rows) for rows in zip(*drivers)],
    "searches that failed": [sum(row["search_misses"] for row in rows) for rows in zip(*drivers)],
    "longest send to searchable, worst replica (ms)": [row["searchable_max_ms"] for row in writer],
    "updates acknowledged a second": [row["updates"] for row in writer],
}
pyplot.rcParams.update({"svg.fonttype": "none", "font.size": 9})
figure, axes = pyplot.subplots(len(panels), sharex=True, figsize=(9, 7), layout="constrained")
for panel, (title, values) in zip(axes, panels.items()):
    panel.plot([row["second"] for row in writer][:len(values)], values)
    panel.set_title(title, loc="left")
    panel.set(yscale="log") if "(ms)" in title else panel.set(ylim=0)
    for second, _ in args.mark:
        panel.axvline(float(second), color="#d55e00", linestyle=":")
for second, label in args.mark:
    axes[1].annotate(" " + label, (float(second), 0.85), xycoords=("data", "axes fraction"), color="#d55e00")
axes[-1].set_xlabel("seconds")
figure.savefig(args.picture, metadata={"Date": None, "Creator": None})
