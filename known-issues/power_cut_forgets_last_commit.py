"""A replica loses power within a moment of a write, and then the whole group returns with older disks. The replica drops the last copy.

The power cut is a kill that also undoes the last write to the file `identity`, which had not been synced yet.

  --control  a plain kill
"""
import pathlib
import time

from rig import CONTROL, main, puts, until


def test(c):
    *group, replica = c.plain(5)
    early = c.write(group[0], puts("early", 1))
    until(lambda: c.ids(replica, "token=" + early["token"])[0] == 200, 10, "the first write at " + replica)
    c.image(*group)
    time.sleep(3)
    c.settle(group + [replica], fail_over=True)
    identity = pathlib.Path(c.path(replica), "identity")
    synced = identity.read_bytes()
    saved = c.write(group[0], puts("saved", 1))
    until(lambda: c.ids(replica, "token=" + saved["token"])[0] == 200, 10, "the write at " + replica)
    c.kill(replica, *group)
    if not CONTROL:
        identity.write_bytes(synced)
    c.put_back(*group)
    for name in group:
        c.node(name)
    c.settle(group)
    c.node(replica)
    until(lambda: c.ids(replica)[0] == 200 or "keeps writes" in str(c.view(group[0])), 60, replica + " to serve or complain")
    status, ids = c.ids(replica)
    return status == 200 and "saved0" not in ids, "%s answers %d: %s" % (replica, status, ids)


main(test)
