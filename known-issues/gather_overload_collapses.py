"""Two partitions have two cores for all their nodes. 200 clients should get at least half the answers that 2 get.

With --control there is one partition.
"""
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, CannotTell, main, say

WORDS = "oak desk blue lamp stool kettle brass wool".split()
SECONDS = 15


def search():
    return {"q": " ".join(random.sample(WORDS, 2)), "preset": "shopper", "facets": ["tags"], "count_up_to": "all", "window": 500}


def answered(c, clients):
    end = time.monotonic() + SECONDS

    def client(_):
        count = 0
        while time.monotonic() < end:
            if c.call(random.choice(c.names), "POST", "/v1/searches", {"searches": [search() for _ in range(32)]}, timeout=30)[0] == 200:
                count += 1
            else:
                time.sleep(1)  # As Retry-After asks.
        return count

    with ThreadPoolExecutor(clients) as pool:
        count = sum(pool.map(client, range(clients)))
    say(clients, "clients got", count)
    return count


def test(c):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    c.up(1 if CONTROL else 2, heap="640m", flags="-XX:-UsePerfData")
    for first in range(0, 10_000, 1000):
        c.write("p0", [{"put": {"id": n, "title": " ".join(random.sample(WORDS, 4)), "tags": ["t%d" % random.randrange(3000) for _ in range(5)]}}
                       for n in range(first, first + 1000)])
    calm = [answered(c, 2) for _ in range(5)][-1]
    if not calm:
        raise CannotTell("nothing was answered in the calm")
    flooded = [answered(c, 200) for _ in range(2)]
    return 2 * max(flooded) < calm, "in %d s, 2 clients got %d answers, and 200 got %s" % (SECONDS, calm, flooded)


main(test)
