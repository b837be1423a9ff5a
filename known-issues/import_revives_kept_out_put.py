"""An export has a put that a filter keeps out, and then that filter. It is imported where an older patch of another field waits.

In the order of their versions the listing is deleted. The control imports the filter first."""
from rig import ARGUMENTS, CONTROL, PORT, Cluster, main, must

DELETE = {"delete_where": {"condition": "draft"}, "version": 100}
PUT = {"put": {"id": "a", "title": "kettle", "condition": "draft"}, "version": 90}
PATCH = {"patch": {"id": "a", "stock": 1}, "version": 95}


def test(c):
    source, file = Cluster(PORT + 200), c.path("all.ndjson")
    source.up(1)
    for line in [DELETE, PUT]:
        source.write("p0", [line])
    must("export", file, "--parts", 1, "--to", source.to("p0"))
    c.up(int(ARGUMENTS[0]) if ARGUMENTS else 1)
    c.write("p0", [PATCH])
    if CONTROL:
        with open(file) as rows, open(c.path("filters.ndjson"), "w") as filters:
            filters.writelines(row for row in rows if '"filter":true' in row)
        must("import", c.path("filters.ndjson"), "--to", c.to("p0"))
    must("import", file, "--to", c.to("p0"))
    ids = c.fresh_ids("p0")
    return ids, "the listings are %s" % ids


main(test)
