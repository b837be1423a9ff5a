"""A patch that is older than a delete_where saves its listing, unless that delete has found and freed it.

The argument names the order of arrival. The control sends the same lines in the order of their versions."""
from rig import ARGUMENTS, CONTROL, main

DELETE = {"delete_where": {"condition": "draft"}, "version": 100}
PUT = {"put": {"id": "a", "title": "kettle", "condition": "draft"}, "version": 90}
PATCH = {"patch": {"id": "a", "condition": "new"}, "version": 95}
ORDERS = {
    "found": [PUT, DELETE, PATCH],
    "replaced": [DELETE, PATCH, {"patch": {"id": "a", "condition": "draft"}, "version": 110}, PUT],
    "by-filter": [DELETE, PUT, {"patch_where": {"id": "a"}, "set": {"condition": "new"}, "version": 95}],
}


def test(c):
    c.up(1)
    lines = ORDERS[ARGUMENTS[0]]
    for line in sorted(lines, key=lambda it: it["version"]) if CONTROL else lines:
        c.write("p0", [line])
    ids = c.fresh_ids("p0")
    return not ids, "the listings are %s" % ids


main(test)
