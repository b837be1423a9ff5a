"""Searches with `distinct` on a field of many short values end the node that gathers them.

The control has the same listings, heap and searches, in one partition.
"""
import collections
import itertools
import os
import random
import string
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, CannotTell, main, say

HEAP = os.environ.get("HEAP", "512m")
TAGS = int(os.environ.get("TAGS", "1000"))
CLIENTS = int(os.environ.get("CLIENTS", "5"))
SEARCH = {"distinct": "tags", "count_distinct": True, "count_up_to": 5000, "fields": []}


def test(c):
    gatherer = "p1"
    names = c.up(1 if CONTROL else 2, "--max-lag", "30s", heap=HEAP, flags="-XX:ActiveProcessorCount=8", index_memory="256MiB")
    tags = ["".join(pair) for pair in itertools.product(string.ascii_letters, repeat=2)]
    r = random.Random(1)
    for first in range(0, 9000, 250):
        last = c.write(names[0], [{"put": {"id": "i%d" % i, "title": "cable", "tags": r.sample(tags, TAGS)}} for i in range(first, first + 250)])
    time.sleep(3)
    seen = collections.Counter()

    def search(_):
        status, reply = c.call(gatherer, "POST", "/v1/search", dict(SEARCH, token=last["token"], wait_ms=5000), timeout=30)
        seen[status, reply.get("detail", reply.get("code", "ok"))] += 1

    for at_once in [1] + [CLIENTS] * 10:
        with ThreadPoolExecutor(at_once) as pool:
            list(pool.map(search, range(at_once)))
        say(at_once, "at once:", dict(seen))
        time.sleep(1)
        ended = [n for n in names if c.procs[n].poll() is not None]
        if ended:
            last_words = c.log(ended[0]).strip().splitlines()[-1]
            return True, "%s ended under %d searches at once, with a heap of %s: %s" % (ended, at_once, HEAP, last_words)
    if not seen[200, "ok"]:
        raise CannotTell("no search was answered: %s" % dict(seen))
    return False, "every node still runs: %s" % dict(seen)


main(test)
