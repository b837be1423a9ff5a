"""A late patch_where should move a held put out of its filter, though a newer patch of that field came first.

With --control the last two lines come in the order of their versions.
"""
from rig import CONTROL, main

NEWER = {"patch": {"id": "a", "condition": "featured"}, "version": 40}
OLDER = {"patch_where": {"condition": "draft"}, "set": {"condition": "new"}, "version": 20}


def test(c):
    c.up(1)
    c.write("p0", [{"delete_where": {"condition": "draft"}, "version": 30}])
    c.write("p0", [{"put": {"id": "a", "title": "kettle", "condition": "draft"}, "version": 10}])
    for line in (OLDER, NEWER) if CONTROL else (NEWER, OLDER):
        c.write("p0", [line])
    ids = c.fresh_ids("p0")
    return not ids, "the listings are %s" % ids


main(test)
