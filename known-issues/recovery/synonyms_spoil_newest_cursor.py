#!/usr/bin/env python3
"""Pages by best_match with newest: true, and a change of synonyms between two pages. No listing changes, and all 20 match
before and after. --control sets a rule for other words. Uses known-issues/recovery/rig.py."""
import sys
import rig
from rig import say


def test(r):
    c = r.cluster(coordinators=1).start(2, release=rig.OLD if "--old" in sys.argv else None)
    port = c.http(1)

    def ok(method, path, body):
        status, reply = rig.call(port, method, path, body)
        if status != 200:
            raise rig.CannotRun("%s %s" % (status, reply))
        return reply

    def pages(change):
        ask = {"q": "sofa", "sort": ["best_match"], "limit": 15, "fresh": True, "wait_ms": 3000}
        first = ok("POST", "/v1/search", ask)
        token = ok("PUT", "/v1/config/synonyms", {"synonyms": change})["token"]
        rig.until(lambda: rig.call(port, "POST", "/v1/search", {"token": token})[0] == 200, 10, "the synonyms")
        status, second = rig.call(port, "POST", "/v1/search", dict(ask, after=first["next"], newest=True))
        if status == 400:
            return None
        say("totals", first["total"], second["total"])
        return [hit["id"] for hit in first["hits"] + second["hits"]]

    ops = [{"put": {"id": "s%d" % i, "title": "sofa", "popularity": i}} for i in range(10)]
    ops += [{"put": {"id": "c%d" % i, "title": "couch", "description": "a sofa", "popularity": 100 + i}} for i in range(10)]
    rig.write(port, ops)
    wrong = []
    for what, rules in (("added", [{"words": ["tv", "telly"] if rig.CONTROL else ["sofa", "couch"]}]), ("removed", [])):
        ids = pages(rules)
        say("rule", what, ids)
        if ids is not None and (len(ids) != 20 or len(set(ids)) != 20):
            wrong.append("rule %s: %d skipped, %d repeated" % (what, 20 - len(set(ids)), len(ids) - len(set(ids))))
    return bool(wrong), "of 20 unchanged listings, " + ("; ".join(wrong) or "none was skipped or repeated")


rig.main(test)
