"""A restored cluster has a forced recovery on a node whose clock is two minutes slow. A later restore, with a right clock, must start above it.
--control leaves every clock right."""
from rig import *
import glob

LIB = os.environ.get("FAKETIME_LIB") or next(iter(glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")), None)


def test(rig):
    if not LIB:
        raise CannotRun("needs libfaketime")
    slow = {} if CONTROL else {"LD_PRELOAD": LIB, "FAKETIME": "-120s", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    a = rig.cluster("a", 0, 1).start(2)
    write(a.http(1), [{"put": {"id": "kept"}}])
    must("backup", "take", "--to", a.to(1), "--dir", rig.path("backups"))
    a.kill_all()

    def restore(name):
        c = rig.cluster(name, 0, 1)
        c.coordinators(True)
        must("restore", "--from", rig.path("backups"), "--name", "h1", "--data", c.path("h1"), "--coordinators", c.ensemble)
        return c

    b = restore("b")
    b.node(1); b.node(2, env=slow)
    b.settle([1, 2])
    say("the first restore is at seq", write(b.http(1), [{"put": {"id": "x"}}])["seq"])
    b.kill("h1", "h2")
    b.node(2, env=slow); b.node(3)
    until(lambda: tessera("recover", "--accept-data-loss", "--give-up", "h1", "--to", b.to(2))[0] == 0, 90, "recover")
    forced = write(b.http(2), [{"put": {"id": "y"}}])
    say("after the forced recovery, seq", forced["seq"])
    b.kill_all()
    c = restore("c")
    c.node(1); c.node(2)
    c.settle([1, 2])
    seq = write(c.http(1), [{"put": {"id": "z"}}])["seq"]
    answers = [call(c.http(1), "GET", "/v1/search?" + q)[1].get("code") for q in ("token=" + forced["token"], "at=%d" % forced["seq"])]
    return seq < forced["seq"] or set(answers) != {"write_lost"}, "the second restore is at seq %d, %.1f days of seqs after the recovery; its token and `at` get %s" % (seq, (seq - forced["seq"]) / 864e8, answers)


main(test)
