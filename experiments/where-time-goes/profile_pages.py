#!/usr/bin/env python3
"""Usage: profile_pages.py PER_SECOND HOST:PORT... < QUERIES

Sends each search with "profile": true to the next node, one at a time, and prints a line of JSON for it: when it
was sent, how long it took, its status and its profile. `tessera-bench workload queries` prints the input.
"""
import json
import sys
import time
from http.client import HTTPConnection, HTTPException
from itertools import cycle

pause = 1 / float(sys.argv[1])
for node, line in zip(cycle([HTTPConnection(address, timeout=10) for address in sys.argv[2:]]), sys.stdin):
    sent = time.time()
    try:
        node.request("POST", "/v1/search", json.dumps(json.loads(line)["search"] | {"profile": True}))
        answer = node.getresponse()
        status, profile = answer.status, json.load(answer).get("profile")
    except (OSError, HTTPException):
        node.close()
        status, profile = 0, None
    took = time.time() - sent
    print(json.dumps({"time": sent, "ms": 1000 * took, "node": node.host, "status": status, "profile": profile}), flush=True)
    time.sleep(max(0, pause - took))
