"""With partitions, a few exports that scan for long without a match hold up every other export until their scans end.

Twelve exports look for phrases that no listing has. Then one asks for a seller's ten listings.
The control has the same listings and exports, in one partition.
"""
import random
import threading
import time

from rig import CONTROL, CannotTell, main

WORDS = "café lamp table chair sofa kettle linen steel glass stone wool brass".split()
SLOW = 12


def test(c):
    names = c.up(1 if CONTROL else 2, "--max-lag", "30s", heap="320m", index_memory="256MiB")
    r = random.Random(1)
    for first in range(0, 1500, 100):
        last = c.write(names[0], [{"put": {"id": "i%d" % i, "seller": "s%d" % (i % 150), "description": " and ".join(r.choices(WORDS, k=3000))}}
                                  for i in range(first, first + 100)])
    time.sleep(3)

    def export(condition, timeout):
        began = time.time()
        status, text = c.call("p1" if CONTROL else "a1", "POST", "/v1/export", {"filter": condition, "fields": [], "token": last["token"], "wait_ms": 5000}, timeout=timeout)
        return time.time() - began, status == 200 and '"done":true' in str(text).replace(" ", "")

    alone, done = min(export({"seller": "s7"}, 30) for _ in range(3))
    if not done:
        raise CannotTell("the small export failed by itself")
    slow = [threading.Thread(target=export, args=({"description": {"phrase": "%s %s" % (WORDS[i], WORDS[i - 1])}}, 150), daemon=True)
            for i in range(SLOW)]
    for thread in slow:
        thread.start()
    time.sleep(1.5)
    if not all(thread.is_alive() for thread in slow):
        raise CannotTell("the slow exports ended too soon")
    beside, done = export({"seller": "s7"}, 90)
    running = sum(thread.is_alive() for thread in slow)
    return beside > 4 or not done, "ten listings took %.2f s alone, and %.1f s beside %d slow exports%s; %d of those still ran" % (
        alone, beside, SLOW, "" if done else " without ending", running)


main(test)
