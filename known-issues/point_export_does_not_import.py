"""A point with an exponent, as Java writes a longitude near Greenwich, is exported to a table that import rejects.

--control writes the same longitude without an exponent.
"""
import json

from rig import CONTROL, CannotTell, main, say, tessera, until

SCHEMA = {"fields": {"title": {"type": "text"}, "place": {"type": "point"}, "sold": {"type": "integer"}}, "rank": "sold"}


def test(c):
    with open(c.path("schema.json"), "w") as f:
        json.dump(SCHEMA, f)
    c.create("--schema", c.path("schema.json"))
    c.node("a"), c.node("b")
    c.settle("ab")
    line = '{"put": {"id": "a1", "title": "Sundial", "place": [51.4779, %s]}}' % ("-0.0005" if CONTROL else "-5.0E-4")
    until(lambda: c.call("a", "POST", "/v1/writes", line)[0] == 200, 30, "the put")
    failed = []
    for name in ("all.csv", "all.tsv", "all.ndjson"):
        code, out = tessera("export", c.path(name), "--to", c.to("a"))
        if code:
            raise CannotTell(out)
    for name in ("all.csv", "all.tsv", "all.ndjson"):
        c.write("a", [{"delete": {"id": "a1"}}])
        code, out = tessera("import", c.path(name), "--to", c.to("a"))
        say(name, code, out)
        if code or c.get("a", "/v1/listings/a1?fresh=true").get("listing", {}).get("place") != [51.4779, -0.0005]:
            failed.append(name)
    return bool(failed), "untouched exports that do not import as the same listing: %s" % failed


main(test)
