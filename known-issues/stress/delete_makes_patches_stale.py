#!/usr/bin/env python3
"""Once absent listings hold a quarter of the disk, a delete without a version raises the version of every field, and later patches are dropped.

Three nodes with 64 MiB each, never short. A listing is put (version 1) and gets a long description (version 100). It is deleted and put again, both without
a version. The room is then freed. Its next price (version 2) is newer than any price before, and must be set.
`--control` leaves out the patches of other listings that take the quarter.
"""
import rig
from rig import *

rig.own_mounts()


def test(c):
    for i in range(3):
        c.tmpfs("n%d" % i, "64m")
    c.up().make_primary(0)
    c.must_write(0, [{"put": {"id": "a", "title": "kettle", "price": 10}, "version": 1}])
    c.must_write(0, [{"patch": {"id": "a", "description": "fine steel " * 100}, "version": 100}])
    held = 0
    while not CONTROL and c.write(0, [{"patch": {"id": "w%d" % held, "blob": os.urandom(100_000).hex()}, "version": 9}])[0] == 200:
        held += 1
    say("%d patches are held, and %d of 64 MiB are used" % (held, c.status(0)["disk_bytes"] >> 20))
    say("the delete got", c.must_write(0, [{"delete": {"id": "a"}}]))
    c.must_write(0, [{"put": {"id": "a", "title": "kettle", "price": 10}}])
    c.must_write(0, [{"delete": {"id": "w%d" % i}, "version": 9} for i in range(held + 1)])
    answer = c.must_write(0, [{"patch": {"id": "a", "price": 20}, "version": 2}])
    price = c.search(1, {"q": "kettle", "fresh": True})[1]["hits"][0]["price"]
    return price != 20, "the patch to a price of 20 got 200 with stale %s, and the price is %s" % (answer["stale"], price)


run(Cluster(heap="512m", cores=2), test)
