#!/usr/bin/env python3
"""A field is changed under analysis 1 by two re-indexes, though one request for that is refused.

CONTROL=1 leaves out `reindex --analysis 1`. SERIAL=1 lets the first re-index finish before the second begins.
"""
from rig import *
CONTROL = CONTROL or os.environ.get("CONTROL") == "1"


def test(rig):
    with open(rig.path("schema.json"), "w") as f:
        json.dump({"fields": {"title": {"type": "text"}, "price": {"type": "decimal", "places": 2}, "popularity": {"type": "number"}},
                   "rank": "popularity", "analysis": 1}, f)
    with open(rig.path("change.json"), "w") as f:
        json.dump({"fields": {"price": {"type": "decimal", "places": 3}}}, f)
    c = rig.cluster(coordinators=1).start(2, "--schema", rig.path("schema.json"))
    port = c.http(1)
    for low in range(70000, 100000, 5000):
        write(port, [{"put": {"id": "a%d" % i, "title": "kettle " + os.urandom(60).hex(" ", 3), "price": i + 1}} for i in range(low, low + 5000)])
    query = {"sort": "price:desc", "limit": 3, "fields": ["price"]}
    first = call(port, "POST", "/v1/search", dict(query, fresh=True))[1]
    say("page 1:", first["hits"])
    say("in one step:", tessera("reindex", "--schema", rig.path("change.json"), "--analysis", 1, "--to", c.to(1)))
    if os.environ.get("SERIAL") or CONTROL:
        say(must("reindex", "--schema", rig.path("change.json"), "--to", c.to(1)))
    else:
        say(call(port, "POST", "/v1/config/reindex", open(rig.path("change.json")).read()))
    if not CONTROL:
        say(tessera("reindex", "--analysis", 1, "--to", c.to(1)))
    until(lambda: call(port, "GET", "/v1/config?fresh=true")[1].get("reindex", 1) is None, 120, "the re-index")
    say(call(port, "GET", "/v1/config?fresh=true")[1]["schema"])
    status, second = call(port, "POST", "/v1/search", dict(query, after=first["next"], newest=True))
    say("page 2:", status, second.get("hits") or second)
    schema = call(port, "GET", "/v1/config?fresh=true")[1]["schema"]
    analysis, places = schema.get("analysis", 1), schema["fields"]["price"]["places"]
    return (analysis, places) == (1, 3), "analysis %d with %d places; the earlier cursor got %d" % (analysis, places, status)


main(test)
