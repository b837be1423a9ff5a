"""A JSON feed that quotes all its numbers imports its prices, so it should import its points too.
The control leaves the point's numbers unquoted."""
import json

from rig import CONTROL, tessera
from rig.catalogue import WITH_PLACES, run


def check(shop):
    row = {"id": "a1", "title": "Bicycle", "price": "19.99", "place": [52.52, 13.4] if CONTROL else ["52.52", "13.4"]}
    shop.reset()
    status, said = tessera("import", shop.file("feed.jsonl", json.dumps(row) + "\n"), "--to", shop.address)
    print(said)
    got = [hit.get("place") for hit in shop.search()["hits"]]
    return [] if got == [[52.52, 13.4]] else [f"the point {json.dumps(row['place'])} gave {got}, and import exited with {status}"]


run(check, WITH_PLACES)
