#!/usr/bin/env python3
"""calls_in_reads.py LOG: the optimised methods in which a read of off-heap memory has stayed a virtual call.

LOG is from -XX:+UnlockDiagnosticVMOptions -XX:+LogCompilation -XX:LogFile=LOG.
"""
import collections
import re
import sys

calls = collections.Counter()
for task in re.findall(r"<task .*?</task>", open(sys.argv[1], errors="replace").read(), re.S):
    head = task[: task.index(">")]
    root = re.search(r"method='(\S+ \S+)", head)[1]
    if "level='" in head or not root.startswith("tessera"):
        continue
    names, callee = {}, ""
    for line in task.split("\n"):
        if line.startswith("<method "):
            names.update(re.findall(r"id='(\d+)' holder='\d+' name='([^']+)'", line))
        elif line.startswith("<call "):
            callee = names.get(re.search(r"method='(\d+)'", line)[1], "")
        elif line.startswith("<virtual_call") and callee in ("unsafeGetOffset", "unsafeGetBase", "maxAlignMask"):
            calls[root] += 1
for root, count in calls.most_common():
    print(count, root)
