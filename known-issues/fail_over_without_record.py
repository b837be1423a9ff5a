"""The coordinators' data is lost, and `init --cluster-id` is not run. `status` must not say that the cluster can fail over.

With --control it is run.
"""
import time

from rig import CONTROL, main, must, puts, tessera


def test(c):
    names = c.plain(3)
    c.write(names[0], puts("a", 1))
    c.kill(*c.zs)
    c.wipe(*c.zs)
    c.coordinators()
    if CONTROL:
        must("init", "--coordinators", c.ensemble, "--cluster-id", c.id, "--timeout", "60s")
    time.sleep(20)
    status, said = tessera("status", "--to", c.to(names[0]), "--wait", "40s")
    if status != 0:
        return False, "status --wait fails: " + said
    c.kill(names[0])
    written = c.write(names[1], puts("b", 1), patience=45, required=False)
    return not written, "status --wait passed, and after the primary was killed a write got %s" % (written or c.last_reply)


main(test)
