"""If a column proves that its longitudes come first, its other rows must not be stored the wrong way round.
Refusing them will do, as will swapping them. The control has the latitudes first."""
import json

from rig import CONTROL, tessera
from rig.catalogue import WITH_PLACES, run

TOWNS = {"new-york": [40.71, -74.01], "los-angeles": [34.05, -118.24], "miami": [25.76, -80.19], "seattle": [47.61, -122.33]}


def check(shop):
    rows = [{"_id": town, "_source": {"title": "Bicycle", "id": town, "place": place if CONTROL else place[::-1]}}
            for town, place in TOWNS.items()]
    shop.reset()
    _, said = tessera("import", shop.file("dump.json", json.dumps({"hits": {"hits": rows}}, indent=1)), "--to", shop.address,
                      "--unwrap", "hits.hits._source")
    print(said)
    hits = shop.search()["hits"]
    if CONTROL and len(hits) != len(TOWNS):
        raise RuntimeError(said)
    return [f"{hit['id']} was stored at {hit['place']}, in Antarctica, and its row was not listed"
            for hit in hits if hit.get("place", TOWNS[hit["id"]]) != TOWNS[hit["id"]]]


run(check, WITH_PLACES)
