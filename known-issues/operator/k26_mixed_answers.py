#!/usr/bin/env python3
"""During the rolling upgrade one search, at one snapshot, is sent to a node of each release, and the old node's
cursor is taken to the new node. --control upgrades no node.
"""
from rig import *


def test(rig):
    c = rig.cluster(coordinators=1).start(release=OLD)
    write(c.http(1), [{"put": {"id": "x%d" % i, "title": "red kettle", "seller": "big"}} for i in range(12)]
          + [{"put": {"id": "y%d" % i, "title": "blue kettle", "seller": "small"}} for i in range(4)])
    c.stop("h2")
    c.node(2, OLD if CONTROL else NEW)
    c.settle([1, 2, 3])
    ask = {"q": "red kettle", "match": "most", "filter": {"seller": "small"}, "limit": 2, "fields": [], "at": export(c.http(1))[0], "wait_ms": 3000}
    one, two = [call(c.http(n), "POST", "/v1/search", ask)[1] for n in (1, 2)]
    status, page = call(c.http(2), "POST", "/v1/search", dict(ask, after=one["next"]))
    for answer in (one, two, page):
        say(answer)
    return one["hits"] != two["hits"], "at snapshot %d h1 finds %d listings and h2 finds %d; h1's next page, asked of h2, gets %s with %d hits" % (
        one["snapshot"], one["total"]["value"], two["total"]["value"], status, len(page.get("hits", [])))


main(test, needs_old=True)
