#!/usr/bin/env python3
"""Behind nginx with a prefix and no mark, a GET, PUT or DELETE of the id `/1` or `a/../1` acts on the listing `1`.

The ids are percent-encoded as api.md says. --control uses /v1/listings?id=.
"""
import urllib.parse
import rig


def test():
    c = rig.Cluster()
    proxy = rig.nginx(rig.PORT + 20, c.address, "/")
    wrong = []
    for id in ("/1", "a/../1", "./1"):
        target = "/search/v1/listings" + ("?id=%s&" if rig.CONTROL else "/%s?") % urllib.parse.quote(id, safe="")
        c.put({"id": "1", "title": "Bystander"}, {"id": id, "title": "Meant"})
        status, answer = rig.call(proxy, "GET", target + "fresh=true")
        if status == 200 and answer["listing"]["id"] != id:
            wrong.append("GET " + id)
        rig.call(proxy, "PUT", target, '{"title": "New"}')
        if c.get("1")["title"] != "Bystander":
            wrong.append("PUT " + id)
        rig.call(proxy, "DELETE", target)
        if not c.get("1"):
            wrong.append("DELETE " + id)
    return bool(wrong), "these acted on the listing 1: " + ", ".join(wrong) if wrong else "the listing 1 was left alone"


rig.main(test)
