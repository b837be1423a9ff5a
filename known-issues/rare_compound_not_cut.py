"""A German compound is not cut after a rare cluster of letters. The control gives the last part another first one."""
import json

from rig import CONTROL, main


def test(c):
    with open(c.path("schema.json"), "w") as schema:
        json.dump({"rank": "popularity", "fields": {"title": {"type": "text", "language": "de", "headline": True}, "popularity": {"type": "number"}}}, schema)
    c.up(1, "--schema", schema.name)
    title = "Seidenbluse" if CONTROL else "Dirndlbluse"
    c.write("p0", [{"put": {"id": "a", "title": title}}])
    hits = c.get("p0", "/v1/search?q=bluse&preset=shopper&fresh=true")["hits"]
    return not hits, f"bluse has {len(hits)} hits beside {title}"


main(test)
