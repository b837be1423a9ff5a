"""A batch that finds no room in a builder's heap waits 4 s for it. But the room is held by batches of the same round,
or by those sent ahead for the next, and so never comes. The cluster's only round stands still, and the batch is refused.

Three clients put batches of 6, 4 and 4 MB of prose, each of which fits the heap alone, into partition 1. A fourth puts single
listings into partition 0. The control sends the same batches one at a time. With --one the cluster has one partition.
"""
import collections
import json
import os
import random
import sys
import threading
import time

from rig import CONTROL, CannotTell, ids_in, main, say

rng = random.Random(1)
CLIENTS = 3


def body(prefix, rows):
    ids = ids_in(1, 2, prefix)
    prose = lambda: " ".join(rng.choices("a big red mug of tea on an old oak bar".split(), k=600))
    return "\n".join(json.dumps({"put": {"id": next(ids), "description": prose()}}) for _ in range(rows))


def test(c):
    c.up(1 if "--one" in sys.argv else 2, heap="512m")
    bodies = [body("t%d-" % i, rows) for i, rows in enumerate((2800, 1850, 1850))]
    send = lambda text: c.call("p0", "POST", "/v1/writes", text, {"Idempotency-Key": os.urandom(9).hex()}, timeout=60)
    alone = []
    for text in bodies * 2:
        start = time.time()
        status, reply = send(text)
        if status != 200:
            raise CannotTell("a batch alone got %s" % reply)
        alone.append(time.time() - start)
    usual = sorted(alone)[len(alone) // 2]
    say("a batch of %d kB takes %.1f s alone" % (len(bodies[0]) >> 10, usual))
    end, large, small, turn = time.time() + 40, collections.Counter(), [], threading.Semaphore(1 if CONTROL else CLIENTS)

    def load(text):
        while time.time() < end:
            with turn:
                status, reply = send(text)
            large[status, reply.get("detail", "")[:30]] += 1
            time.sleep(0 if status == 200 else 1)

    threads = [threading.Thread(target=load, args=(text,)) for text in bodies]
    for thread in threads:
        thread.start()
    zero = ids_in(0, 2, "s")
    while time.time() < end:
        start = time.time()
        c.try_write("p0", [{"put": {"id": next(zero)}}], timeout=60)
        small.append(time.time() - start)
        time.sleep(0.1)
    for thread in threads:
        thread.join()
    stalls = [round(seconds, 1) for seconds in small if seconds > 4]
    refused = sum(count for (_, detail), count in large.items() if "heap" in detail)
    for line in c.log(c.leader(1 if 1 in c.groups else "primary")).splitlines():
        if "votes" in line:
            say(line[:300])
    return len(stalls) >= 3 and refused >= 3, "single puts for the other partition waited %s s; the large batches got %s" % (stalls, dict(large))


main(test)
