"""`backup verify`, or with `restore` a restore of the newest backup, runs while a scheduled `take --keep 1` begins and ends. --control: no take."""
import sys
import threading

from rig import CONTROL, CannotTell, main
from rig.s3 import HOOKS, URL, VERIFY, begin, end, relist, run, start_store, take


def test(c):
    start_store()
    c.plain(2)
    relist(c, "n0", "one")
    run(c, "first", *take(c, "n0"))
    relist(c, "n0", "two")
    reading, go_on = threading.Event(), threading.Event()

    def before(who, method, key):
        if who == "reader" and "/segment-" in key:
            reading.set()
            go_on.wait(25)

    HOOKS["before"] = before
    if "restore" in sys.argv:
        c.zs.append("z2")
        there = "127.0.0.1:%d" % c.peer_ports("z2")[0]
        c.spawn("z2", ["coordinator", "--id", 1, "--ensemble", there, "--data", c.path("z2"), "--new"])
        begin(c, "reader", "restore", "--from", URL, "--clone", "--name", "r0", "--data", c.path("r0"), "--coordinators", there)
    else:
        begin(c, "reader", *VERIFY)
    if not reading.wait(60):
        raise CannotTell("no segment was read")
    if not CONTROL:
        run(c, "second", *take(c, "n0"))
    go_on.set()
    code, out = end(c, "reader")
    if run(c, "verify", *VERIFY)[0]:
        raise CannotTell("the backups really are damaged")
    return code != 0 and "damaged" in out, "every kept backup is sound, and the command exits with %d: %s" % (code, out[-250:])


main(test)
