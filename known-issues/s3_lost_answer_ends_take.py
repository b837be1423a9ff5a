"""The answer to one renewal of the lock is lost, and `take` gives up because of "another backup". The control loses no answer."""
import itertools
import os

from rig import CONTROL, CannotTell, main
from rig.s3 import HOOKS, run, start_store, take


def test(c):
    start_store()
    c.up(1)
    for batch in range(4):
        c.write("p0", [{"put": {"id": "a%d-%d" % (batch, i), "blob": os.urandom(500).hex()}} for i in range(1000)])
    renewals = itertools.count()
    HOOKS["loses_put_answer"] = lambda headers: headers["If-Match"] and next(renewals) == 0 and not CONTROL
    status, said = run(c, "take", *take(c, "p1"), "--max-rate", "200KiB")
    if next(renewals) == 0:
        raise CannotTell("the lock was never renewed")
    return status != 0, "the only take ended with %d: %s" % (status, said)


main(test)
