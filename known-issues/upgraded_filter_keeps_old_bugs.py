"""0.6.0 remembers two filters, and the cluster is upgraded. Late lines that they select must not go on sale.

One is a patch into a filter, and one a put that comes after the floor has passed its filter. With --control the cluster begins on this release.
"""
import time

from rig import CONTROL, TESSERA, earlier, main, until


def test(c):
    c.program = TESSERA if CONTROL else earlier("edd1c13b")
    c.up(1)
    for line in [{"put": {"id": "patched", "title": "kettle", "condition": "new"}, "version": 10},
                 {"put": {"id": "floor", "title": "lamp", "seller": "s1"}, "version": 10},
                 {"delete_where": {"condition": "banned"}, "version": 30}, {"delete_where": {"seller": "s7"}, "version": 30},
                 {"put": {"id": "newest"}, "version": 300}]:
        c.write("p0", [line])
    c.stop(*c.names)
    c.program = TESSERA
    for name in c.names:
        c.node(name)
    until(lambda: c.view("p0").get("formats", {}).get("log", 0) >= 7, 180, "the formats")
    c.write("p0", [{"patch": {"id": "patched", "condition": "banned"}, "version": 20}])
    until(lambda: c.call("p0", "PATCH", "/v1/config/limits", {"version_floor": 40})[0] == 200, 20, "the floor")
    time.sleep(3)
    c.try_write("p0", [{"put": {"id": "floor", "title": "kettle", "seller": "s7"}, "version": 20}])
    on_sale = c.fresh_ids("p0")
    return on_sale, "these are on sale: %s" % on_sale


main(test)
