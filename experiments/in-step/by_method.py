#!/usr/bin/env python3
"""by_method.py STACKS MEAN_US [COUNT]: the methods whose time differs most between two builds in step.

STACKS is what InStep wrote for -Dprofile, and MEAN_US the last build's mean. Each method's time, with
its callees', is far steadier than a build's total. Second pages count twice for the first build.
"""
import collections
import sys

samples = [collections.Counter(), collections.Counter()]
of_last = 0
for line in open(sys.argv[1]):
    stack, count = line.rsplit(" ", 1)
    if "Player.apply" in stack:
        is_last = "InStep.ofLast" in stack
        of_last += int(count) * is_last
        own = {frame.split("/")[-1] for frame in stack.split(";") if frame.startswith("tessera") and "ambda" not in frame}
        samples[is_last].update(dict.fromkeys(own, int(count)))
first, last = samples
micros = float(sys.argv[2]) / of_last
for name in sorted(first | last, key=lambda name: -abs(first[name] - last[name]))[: int(sys.argv[3]) if sys.argv[3:] else 60]:
    print(f"{first[name] * micros:7.1f} {last[name] * micros:7.1f} {name}")
