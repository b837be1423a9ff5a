"""Beside a text field of no language, the preset shows German listings that have only a stop word of q. The control has no such field."""
import json
import tempfile

from rig import CONTROL, main

FIELDS = {"title": {"type": "text", "headline": True, "language": "de"}, "popularity": {"type": "number"},
          "description": {"type": "text"} | ({"language": "de"} if CONTROL else {})}


def test(c):
    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema:
        json.dump({"fields": FIELDS, "rank": "popularity"}, schema)
        schema.flush()
        c.up(1, "--schema", schema.name)
    c.write("p0", [{"put": {"id": "a", "title": "Futter für Hunde"}}])
    hits = c.search("p0", q="kaffee für büro", preset="shopper")[1]["hits"]
    return bool(hits), "coffee finds %d listings of dog food" % len(hits)


main(test)
