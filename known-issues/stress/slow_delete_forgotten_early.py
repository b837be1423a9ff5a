#!/usr/bin/env python3
"""The deletes of a large `delete_where` are dated 5 s after its start, however late it commits, so they are forgotten early.

With --keep-deletes 10s, a versioned delete_where of 3,000,000 listings is slow, since the primary has only one core meanwhile.
After its acknowledgement, older puts of 50 of those listings keep arriving. They must be stale for 10 s.
`--control` leaves the primary its cores.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

LISTINGS, KEEP = 3_000_000, 10


def pin(pid, cores):
    for thread in os.listdir("/proc/%d/task" % pid):
        try:
            os.sched_setaffinity(int(thread), cores)
        except ProcessLookupError:
            pass


def test(c):
    c.up().make_primary(0)
    batch = lambda first: "\n".join('{"put":{"id":"a%d","seller":"s"},"version":1}' % i for i in range(first, first + 10_000)).encode()
    list(ThreadPoolExecutor(4).map(lambda first: c.must_write(0, batch(first)), range(0, LISTINGS, 10_000)))
    time.sleep(5)
    cores = os.sched_getaffinity(0)
    pin(c.pid(0), cores if CONTROL else {max(cores)})
    began = time.time()
    answer = c.write(0, [{"delete_where": {"seller": "s"}, "version": 5}], "k", 90)
    acknowledged = time.time()
    pin(c.pid(0), cores)
    say("after %.1f s the delete got" % (acknowledged - began), brief(answer))
    if answer[0] != 200:
        raise CannotRun("the delete was refused")
    while True:
        late = c.must_write(0, [{"put": {"id": "a%d" % i, "seller": "s"}, "version": 2} for i in range(0, LISTINGS, LISTINGS // 50)])
        seconds = time.time() - acknowledged
        if len(late["stale"]) < 50 or seconds > 20:
            break
        time.sleep(0.2)
    back = c.search(2, {"filter": {"seller": "s"}, "fresh": True})[1]["total"]["value"]
    return seconds < KEEP - 1, "%.1f s after the delete of version 5, puts of version 2 brought back %d of 50 listings; --keep-deletes is %d s" % (seconds, back, KEEP)


run(Cluster(heap="2g", cores=2, init=["--keep-deletes", "%ds" % KEEP]), test)
