#!/usr/bin/env python3
"""80 clients send small `patch_where`s through a standby, which is then killed. Another client then sends a one-listing
`delete_where` to the primary. --control ends the 80 clients before the kill; --old runs TESSERA_OLD.
Uses known-issues/recovery/rig.py."""
import json, sys, threading, time
import rig
from rig import say

CLIENTS = 80


def test(r):
    c = r.cluster(coordinators=1).start(release=rig.OLD if "--old" in sys.argv else None)
    p = c.primary(1)
    via = p % 3 + 1
    rig.write(c.http(p), [{"put": {"id": "a%d" % i, "seller": "s%d" % (i % CLIENTS), "title": "kettle %d" % i, "price": 5}} for i in range(8000)]
              + [{"put": {"id": "gone", "seller": "leaving", "title": "kettle"}}])
    stop, took = threading.Event(), []

    def seller(n):
        while not stop.is_set():
            began = time.time()
            line = {"patch_where": {"seller": "s%d" % n}, "set": {"tags": ["t%d" % len(took)]}}
            if rig.call(c.http(via), "POST", "/v1/writes", json.dumps(line))[0] != 200:
                return
            took.append(time.time() - began)

    threads = [threading.Thread(target=seller, args=(n,), daemon=True) for n in range(CLIENTS)]
    [t.start() for t in threads]
    time.sleep(3)
    if rig.CONTROL:
        stop.set()
        [t.join() for t in threads]
    c.kill("h%d" % via)
    say("%d patch_wheres done, the last in %.2f s; killed h%d" % (len(took), took[-1], via))
    began = time.time()
    time.sleep(1)
    say("a plain put:", rig.call(c.http(p), "PUT", "/v1/listings/plain", {"title": "kettle"})[0])
    status, reply = rig.call(c.http(p), "POST", "/v1/writes", json.dumps({"delete_where": {"seller": "leaving"}}), timeout=30)
    waited = time.time() - began - 1
    return waited > 2, "a delete_where of one listing, sent to the primary, got %s after %.1f s" % (status or "no answer", waited)


rig.main(test)
