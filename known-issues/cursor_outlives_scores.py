"""A re-index that turns a headline keyword into text changes every score, yet a cursor with newest goes on.

The control re-indexes for another field.
"""
from rig import CONTROL, until
from rig.catalogue import run

REQUEST = {"q": "acme kettle", "sort": "relevance", "limit": 6, "fields": []}
CHANGE = {"price": {"type": "decimal", "places": 3}} if CONTROL else {"brand": {"type": "text", "headline": True}}


def check(shop):
    since = lambda: shop.call("GET", "/v1/config?fresh=true")[1]["schema_since"]
    shop.reset(*({"title": "kettle" + " red" * (i % 4), "brand": "Acme" + " co" * (i % 3), "popularity": i} for i in range(12)))
    first, before = shop.search(**REQUEST), since()
    shop.call("POST", "/v1/config/reindex", {"fields": CHANGE})
    until(lambda: since() != before, 60, "the re-index")
    status, second = shop.call("POST", "/v1/search", REQUEST | {"fresh": True, "limit": 100, "after": first["next"], "newest": True})
    if status == 400 and not CONTROL:
        return []
    seen = [hit["id"] for hit in first["hits"] + second["hits"]]
    twice = sorted({one for one in seen if seen.count(one) > 1})
    never = sorted({f"a{i}" for i in range(12)} - set(seen))
    return [f"no listing changed, yet {twice} came twice and {never} never"] if twice or never else []


run(check)
