"""limits.md bounds the listings that unanswered patches of text or keywords will index again (256 MiB, and 32 MiB once a
write has waited 1 s), so that other writes keep getting in. With partitions nothing is ever refused for that.

80 clients each patch a keyword in 1,000 listings of 3.6 kB, some 290 MB in all. The control has one partition.
"""
import collections
import random
import threading
import time

from rig import CONTROL, CannotTell, main

rng = random.Random(1)
WORDS = ["".join(rng.choices("abcdefghijklmnopqrstuvwxyz", k=rng.randint(2, 8))) for _ in range(5000)]
LISTINGS = 8000


def test(c):
    c.up(1 if CONTROL else 2, heap="1g")
    for first in range(0, LISTINGS, 500):
        c.write("p0", [{"put": {"id": "l%d" % i, "description": " ".join(rng.choices(WORDS, k=600))}} for i in range(first, first + 500)], patience=90)
    end, flood, small = time.time() + 25, collections.Counter(), []

    def patch():
        while time.time() < end:
            ops = [{"patch": {"id": "l%d" % i, "condition": "c%d" % rng.randrange(1000)}} for i in rng.sample(range(LISTINGS), 1000)]
            flood[c.try_write("p0", ops, timeout=60)[0]] += 1
            time.sleep(1)

    threads = [threading.Thread(target=patch) for _ in range(80)]
    for thread in threads:
        thread.start()
    while time.time() < end:
        start = time.time()
        small.append((c.try_write("p0", [{"put": {"id": "other"}}], timeout=60)[0], round(time.time() - start, 1)))
        time.sleep(0.5)
    for thread in threads:
        thread.join()
    longest = max(seconds for _, seconds in small)
    summary = "the patches got %s; a lone put waited up to %.1f s, and got %s" % (dict(flood), longest, dict(collections.Counter(s for s, _ in small)))
    if not flood[429] and longest < 2:
        raise CannotTell("no backlog arose: " + summary)
    return not flood[429], summary


main(test)
