"""A feed sends keyed batches, each with a long `missing` in its answer. Later it settles all their keys at once, and one
key that it never sent, while the standbys stand still for a second.

limits.md: all that requests hold adds up to less than the heap, and what finds no room gets `overloaded`.
--control has one line in each batch. --partitions has two partitions. BATCHES and HEAP change the sizes.
"""
import collections
import concurrent.futures
import http.client
import os
import signal
import sys
import time

from rig import CONTROL, CannotTell, lines, main, say, until

BATCHES = int(os.environ.get("BATCHES", "200"))


def attempt(step, *args):
    try:
        return step(*args)
    except (OSError, http.client.HTTPException):
        return 0


def read(conn):
    reply = conn.getresponse()
    reply.read()
    return reply.status


def test(c):
    partitioned = "--partitions" in sys.argv
    c.up(2 if partitioned else 1, size=2 if partitioned else 3, flags="-Xms128m -XX:ActiveProcessorCount=2", index_memory="512MiB")
    body = lines({"patch": {"id": ("https://shop.example/%d/" % i).ljust(250, "x"), "price": 1}} for i in range(1 if CONTROL else 10000))

    def send(i):
        for _ in range(100):
            if c.call(c.names[0], "POST", "/v1/writes", body, headers={"Idempotency-Key": "feed-%d" % i}, raw=True)[0] == 200:
                return
            time.sleep(0.2)
        raise CannotTell("a batch was refused")

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        list(pool.map(send, range(BATCHES)))
    if c.ended():
        raise CannotTell("ended before the trigger: %s" % c.ended())
    say(BATCHES, "batches acknowledged")

    primary = until(lambda: c.role("primary"), 30, "a primary")[0]
    standbys = [c.procs[n] for n in c.names if n != primary and n[0] == primary[0]]
    keys = ["never-sent"] + ["feed-%d" % i for i in range(BATCHES)]
    conns = [c.connect(primary, 30) for _ in keys]
    for conn in conns:
        conn.connect()
    for each in standbys:
        each.send_signal(signal.SIGSTOP)
    for conn, key in zip(conns, keys):
        attempt(conn.request, "POST", "/v1/writes/settle?age_ms=200000", None, {"Idempotency-Key": key})
        time.sleep(0.3 if key == "never-sent" else 0)
    time.sleep(0.7)
    for each in standbys:
        each.send_signal(signal.SIGCONT)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        answers = collections.Counter(pool.map(lambda conn: attempt(read, conn), conns))
    ended = until(c.ended, 5)
    return bool(ended), "%d settles at %s got %s (0 is no answer); nodes that ended: %s" % (len(keys), primary, dict(answers), ended or "none")


main(test)
