"""One delete of a `take --keep` reaches the store after the lease has ended, and removes a file that the next backup has reused.

The next backup is that of a cluster which was restored from the backup that is being removed. --control: the delete is not late.
"""
import threading
import time

from rig import CONTROL, CannotTell, main
from rig.s3 import HOOKS, URL, VERIFY, begin, end, relist, run, start_store, take


def test(c):
    start_store()
    names = c.plain(2)
    relist(c, "n0", "one")
    run(c, "first", *take(c, "n0"))
    old_ensemble, held, go_on = c.ensemble, threading.Event(), threading.Event()
    c.zs.append("z2")
    c.ensemble = "127.0.0.1:%d" % c.peer_ports("z2")[0]
    c.spawn("z2", ["coordinator", "--id", 1, "--ensemble", c.ensemble, "--data", c.path("z2"), "--new"])
    if run(c, "restore", "restore", "--from", URL, "--name", "r0", "--data", c.path("r0"), "--coordinators", c.ensemble)[0]:
        raise CannotTell("no restore")
    relist(c, "n0", "two")

    def before(who, method, key):
        if who == "old" and method == "DELETE" and "/segment-" in key and not CONTROL:
            held.set()
            go_on.wait()

    HOOKS["before"] = before
    begin(c, "old", *take(c, "n0"))
    if CONTROL:
        end(c, "old")
    elif not held.wait(60):
        raise CannotTell("no segment was deleted")
    c.kill(*names, "old")
    for name in ("r0", "r1"):
        c.node(name)
    c.settle(["r0", "r1"])
    if run(c, "next", *take(c, "r0"))[0]:
        return False, "the next take is refused"
    go_on.set()
    time.sleep(1)
    code, out = run(c, "verify", *VERIFY)
    return code != 0, "the next take exits with 0, and verify then with %d: %s" % (code, out[-250:])


main(test)
