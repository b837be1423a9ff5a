#!/usr/bin/env python3
"""During the rolling upgrade from 7a438ea one search, at one snapshot, is sent to a node of each release.
The earlier one miscounts a part of the score. --control upgrades no node.
"""
from rig import *

SECOND = OLD.replace("3657139", "7a438ea") if OLD else None


def test(rig):
    c = rig.cluster(coordinators=1).start(release=SECOND)
    write(c.http(1), [{"put": {"id": "a", "title": "Leather case"}}])
    c.stop("h2")
    c.node(2, SECOND if CONTROL else NEW)
    c.settle([1, 2, 3])
    ask = {"q": "case for the ipad", "match": "most", "sort": "relevance", "scores": True, "at": export(c.http(1))[0], "wait_ms": 3000}
    one, two = [call(c.http(n), "POST", "/v1/search", ask)[1]["scores"][0]["score"] for n in (1, 2)]
    return one != two, "at snapshot %d h1 gives the score %s and h2 gives %s" % (ask["at"], one, two)


main(test, needs_old=True)
