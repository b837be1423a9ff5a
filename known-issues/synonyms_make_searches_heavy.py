"""With over 10,000 characters of synonyms, a node of the primary's group takes every search with a `q` for heavy, for good.

So a shopper's search there queues among heavy ones, and gets no second ask when a partition's node stalls.
Each trial stops one node of partition 0 for 1 s, and times a search of p1 with `q` and one without.
The control has 20 rules in place of 400.
"""
import collections
import signal
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, CannotTell, main, say

SEARCHES = {"with q": {"q": "red kettle"}, "without": {"filter": {"seller": "s7"}}}


def word(i):
    return "".join("bdfgklmnpr"[int(digit)] + "o" for digit in "%04d" % i)


def test(c):
    names = c.up(2, "--max-lag", "30s", heap="320m", index_memory="256MiB")
    c.write("p0", [{"put": {"id": "i%d" % i, "title": "red kettle", "seller": "s%d" % (i % 100), "price": i % 977}} for i in range(10000)])
    rules = [{"words": [word(2 * i), word(2 * i + 1)]} for i in range(20 if CONTROL else 400)]
    status, reply = c.call("p0", "PUT", "/v1/config/synonyms", {"synonyms": rules}, {"Idempotency-Key": "rules"})
    if status != 200:
        raise CannotTell("synonyms: %s" % reply)

    def timed(kind):
        began = time.time()
        status, _ = c.call("p1", "POST", "/v1/search", SEARCHES[kind])
        return time.time() - began, status

    time.sleep(2)
    for _ in range(100):
        for kind in SEARCHES:
            timed(kind)
            for name in names[2:]:
                c.call(name, "POST", "/v1/search", SEARCHES[kind])
    worst = collections.defaultdict(list)
    for _ in range(5):
        times = collections.defaultdict(list)
        for victim in ("a0", "a1"):
            c.procs[victim].send_signal(signal.SIGSTOP)
            threading.Timer(1, c.procs[victim].send_signal, [signal.SIGCONT]).start()
            with ThreadPoolExecutor(2) as pool:
                for kind, (took, _) in zip(SEARCHES, pool.map(timed, SEARCHES)):
                    times[kind].append(took)
            time.sleep(2.5)
        for kind in SEARCHES:
            worst[kind].append(max(times[kind]))
    say({kind: ["%.2f" % t for t in worst[kind]] for kind in worst})
    slow, quick = (statistics.median(worst[kind]) for kind in SEARCHES)
    if quick > 0.3:
        raise CannotTell("the machine is too busy: a search without q took %.2f s" % quick)
    return slow > 0.4, "with %d rules and one node stalled, a search with q took %.2f s, and one without %.2f s" % (len(rules), slow, quick)


main(test)
