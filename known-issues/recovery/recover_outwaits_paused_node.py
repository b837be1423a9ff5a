#!/usr/bin/env python3
"""One standby misses ten writes, and the primary is lost. The other standby has them and is registered when `recover` is sent, but stands still for 30 s.
The manual says that `recover` "is refused if one stays silent". --control: it stands still for 5 s.
"""
from rig import *


def test(rig):
    c = rig.cluster(coordinators=1).start(3, "--pin-lease", "3m")
    p = c.primary(1)
    behind, best = [n for n in (1, 2, 3) if n != p]
    write(c.http(p), [{"put": {"id": "first", "title": "kettle"}}])
    time.sleep(1)
    c.kill("h%d" % behind)
    for i in range(10):
        write(c.http(p), [{"put": {"id": "a%d" % i, "title": "kettle"}}])
    c.kill("h%d" % p, "h%d" % best)
    for n in (behind, best, 4):
        c.node(n)
    until(lambda: len([n for n in c.view(behind).get("nodes", []) if not n["missing"]]) == 3, 60, "three nodes")
    time.sleep(15)
    c.send(signal.SIGSTOP, "h%d" % best)
    timer = threading.Timer(5 if CONTROL else 30, c.send, (signal.SIGCONT, "h%d" % best))
    timer.start()
    status, reply = call(c.http(behind), "POST", "/v1/cluster/recover", {"accept_data_loss": True}, timeout=90)
    say("recover:", status, reply)
    timer.join()
    if status != 200:
        return False, "recover was refused"
    c.settle([behind, best, 4])
    have = until(lambda: export(c.http(best)), 30, "an export")[1]
    return len(have) < 11, "%d of 10 acknowledged writes are gone" % (11 - len(have))


main(test)
