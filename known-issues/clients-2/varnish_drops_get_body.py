#!/usr/bin/env python3
"""Through Varnish with its defaults a GET with parameters loses its body, and is answered with 200 as another request.

A search's words and filter go, and so do the members that choose a get's snapshot.
--control asks the node itself.
"""
import json
import rig


def test():
    c = rig.Cluster(replicas=1)
    c.put({"id": "a1", "title": "Red kettle", "seller": "s7"}, {"id": "a2", "title": "Sofa", "seller": "s8"})
    c.get("a1")
    address = c.address if rig.CONTROL else rig.varnish(rig.PORT + 40, c.address)

    status, page = rig.call(address, "GET", "/v1/search?limit=10", json.dumps({"q": "kettle", "filter": {"seller": "s7"}}))
    hits = [hit["id"] for hit in page.get("hits", [])]
    old = rig.call(c.address, "GET", "/v1/search?fresh=true")[1]["snapshot"]
    c.write({"patch": {"id": "a1", "title": "Blue kettle"}})
    c.get("a1")
    _, got = rig.call(address, "GET", "/v1/listings/a1?fields=title", json.dumps({"at": old}))
    wrong = (status == 200 and hits != ["a1"]) or got.get("snapshot", old) != old
    return wrong, "s7's kettles: %d %s; a get at %d came from snapshot %s" % (status, hits, old, got.get("snapshot"))


rig.main(test)
