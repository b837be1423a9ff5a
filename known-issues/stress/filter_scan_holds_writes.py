"""A write by filter selects its listings in the flush lane, with no bound, so all other writes wait for its scan.

    filter_scan_holds_writes.py [many|plain]

many:  100,000 listings, and a batch of 32 lines of 200 conditions that selects nothing.
plain: 1,000,000 listings, and one line that deletes those without a description (there are ten).
The control filters by a keyword field instead of a text field.
"""
from rig import *
import random, threading

PLAIN = "plain" in sys.argv


def test(c):
    c.up()
    p = c.primary()
    words = ["%x" % random.getrandbits(24) for _ in range(300)]
    texts = [" ".join(random.choices(words, k=40)) for _ in range(500)]
    for k in range(100 if PLAIN else 10):
        c.must_write(p, [{"put": {"id": "a%d-%d" % (k, i), "title": "red kettle", "seller": "s1", "description": texts[i % 500]}} for i in range(10000)])
    c.must_write(p, [{"put": {"id": "bare%d" % i}} for i in range(10 if PLAIN else 0)] + [{"delete": {"id": "none"}}])
    time.sleep(8)
    waits = []

    def probe(going):
        del waits[:]
        while going():
            t = time.time()
            a = c.write(p, [{"put": {"id": "other", "title": "t", "seller": "s2", "description": "d"}}])
            waits.append((round(time.time() - t, 2), a[0]))
            time.sleep(0.02)
        return max(waits)[0]

    end = time.time() + 3
    base = probe(lambda: time.time() < end)
    say("longest write before: %.2f s" % base)
    field = "seller" if CONTROL else "description"
    one = {field: {"exists": False}}
    batch = [{"delete_where": one}] if PLAIN else [{"delete_where": {"$or": [{"$not": {field: {"exists": True}}}] * (1 if CONTROL else 200)}}] * 32
    worsts = []
    for _ in range(3 if PLAIN else 1):
        thread = threading.Thread(target=lambda: say("the batch:", brief(c.write(p, batch, timeout=20))))
        thread.start()
        end = time.time() + (0.5 if PLAIN or CONTROL else 60)
        worsts.append(probe(lambda: thread.is_alive() or time.time() < end))
        say("other writes, the longest (s, status):", sorted(waits)[-6:], "of", len(waits))
    view = c.view()
    say("epoch", view.get("epoch"), [(n["name"], n["ready"], n["trouble"]) for n in view["nodes"]])
    if worsts[0] > 9:
        say("handover:", brief(call(c.port(p), "POST", "/v1/cluster/handover", {}, timeout=40)))
        say("a write then:", brief(c.write(p, [{"put": {"id": "z"}}])))
    return min(worsts) > max(1, 3 * base), "another seller's write waited %s s" % worsts


run(Cluster(nodes=2 if PLAIN else 3, heap="1g" if PLAIN else "512m", cores=4), test)
