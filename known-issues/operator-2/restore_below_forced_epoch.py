#!/usr/bin/env python3
"""A cluster that was restored yesterday has a forced recovery. The operator then restores the backup again, from the same directory with its
restore-EPOCH file, on a machine whose clock is 23 hours behind, so just past the first restore (libfaketime; set FAKETIME_LIB if it is not found). Later one node of the
abandoned cluster starts on its old directory. --control: the clock is right.
"""
from rig import *
import glob
import rig as shared

LIB = os.environ.get("FAKETIME_LIB") or next(iter(glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")), None)


def at(offset, *args):
    usual = dict(shared.ENV)
    shared.ENV.update(LD_PRELOAD=LIB, FAKETIME=offset, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    try:
        return must(*args)
    finally:
        shared.ENV.clear()
        shared.ENV.update(usual)


def test(rig):
    if not LIB:
        raise CannotRun("needs libfaketime")
    shelf = rig.path("backups")
    c = rig.cluster(coordinators=1).start(2)
    write(c.http(1), [{"put": {"id": "a", "title": "kettle"}}])
    at("-2d", "backup", "take", "--to", c.to(1), "--dir", shelf)
    c.kill_all()

    def restored(name, offset):
        d = rig.cluster(name, 0, 1)
        d.coordinators(new=True)
        at(offset, "restore", "--from", shelf, "--name", "h1", "--data", d.path("h1"), "--coordinators", d.ensemble)
        d.node(1)
        d.node(2)
        d.settle([1, 2])
        return d

    d = restored("first", "-1d")
    d.kill("h1", "h2")
    d.node(2)
    d.node(3)
    until(lambda: call(d.http(2), "POST", "/v1/cluster/recover", {"accept_data_loss": True})[0] == 200, 60, "the recovery")
    abandoned = write(d.http(2), [{"put": {"id": "abandoned", "title": "kettle"}}])
    d.kill_all()

    e = restored("second", "+0" if CONTROL else "-23h")
    saved = write(e.http(1), [{"put": {"id": "saved", "title": "kettle"}}])
    status, reply = call(e.http(1), "GET", "/v1/listings/a?token=" + abandoned["token"])
    say("seq before the restore", abandoned["seq"], "and after", saved["seq"], "; the abandoned token gets", status, reply.get("code"))
    e.node(3, data=d.path("h3"))
    time.sleep(15)
    say(must("status", "--to", e.to(1)))
    have = {n: sorted((export(e.http(n)) or [0, ["no answer"]])[1]) for n in (1, 2, 3)}
    say(have)
    bug = saved["seq"] < abandoned["seq"] or any(ids != ["a", "saved"] for ids in have.values())
    return bug, "seq went from %d to %d, the abandoned token gets %s, and once the old node is back fresh exports give %s" % (
        abandoned["seq"], saved["seq"], reply.get("code"), have)


main(test)
