"""A remembered filter keeps a late put out, and the older patch that takes its listing out of the filter then found none.

In the order of their versions the listing stays. The control sends the patch before the put."""
from rig import ARGUMENTS, CONTROL, main

DELETE = {"delete_where": {"condition": "draft"}, "version": 100}
PUT = {"put": {"id": "a", "title": "kettle", "condition": "draft"}, "version": 90}
PATCH = {"patch": {"id": "a", "condition": "new"}, "version": 95}


def test(c):
    c.up(int(ARGUMENTS[0]) if ARGUMENTS else 1)
    for line in [DELETE, PATCH, PUT] if CONTROL else [DELETE, PUT, PATCH]:
        c.write("p0", [line])
    ids = c.fresh_ids("p0")
    return not ids, "the listings are %s" % ids


main(test)
