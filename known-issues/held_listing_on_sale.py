"""A listing that a remembered filter keeps out is on sale, though it was deleted.

    held_listing_on_sale.py delete|import

With `delete`, a delete_where without a version passes over it, and a late patch brings it back. The control sends that patch first.
With `import`, its export's line meets the listing as an earlier export had it. The control has no earlier one."""
from rig import ARGUMENTS, CONTROL, main

PUT = {"put": {"id": "a", "title": "kettle", "seller": "s", "condition": "new"}, "version": 10}
FILTER = {"delete_where": {"condition": "draft"}, "version": 30}
TO_DRAFT = {"patch": {"id": "a", "condition": "draft"}, "version": 15}
TO_NEW = {"patch": {"id": "a", "condition": "new"}, "version": 20}
REMOVE = {"delete_where": {"seller": "s"}}
RESTORE_FILTER = {"restore_filter": {"condition": "draft"}, "version": 30}
RESTORE = {"restore": {"id": "a", "title": "kettle", "seller": "s", "condition": "draft"},
           "versions": {"deleted": True, "whole": 10, "fields": {"id": 30, "condition": 15}}}
ORDERS = {
    "delete": [PUT, FILTER, TO_DRAFT, *([TO_NEW, REMOVE] if CONTROL else [REMOVE, TO_NEW])],
    "import": [*([] if CONTROL else [PUT]), RESTORE_FILTER, RESTORE],
}


def test(c):
    c.up(1)
    for line in ORDERS[ARGUMENTS[0]]:
        c.write("p0", [line])
    ids = c.fresh_ids("p0")
    return bool(ids), "the listings are %s" % ids


main(test)
