#!/usr/bin/env python3
"""The primary and a standby are down, with every write and sound disks. The third node lacks the last ten writes, and has lost a segment.
`recover --give-up segment-...` is run with a new, empty node, which dies meanwhile, so the command fails. The manual says that this
"leaves the cluster as it was". The operator then brings back the two nodes that the cluster waits for.
--control: recover is run without --give-up, and is refused. --succeed: the new node lives; only the segment and the ten writes may go.
"""
from rig import *

SUCCEED = "--succeed" in sys.argv


def test(rig):
    c = rig.cluster(coordinators=1).start(3, "--pin-lease", "1s")
    p = c.primary(1)
    s, third = [n for n in (1, 2, 3) if n != p]
    r = random.Random(1)
    for b in range(40):
        write(c.http(p), [{"put": {"id": "b%d-%d" % (b, i), "title": "kettle", "blob": r.randbytes(150).hex()}} for i in range(500)])
    time.sleep(6)
    c.kill("h%d" % third)
    for i in range(10):
        last = write(c.http(p), [{"put": {"id": "a%d" % i, "title": "kettle"}}])
    before = export(c.http(p))[1]
    c.kill("h%d" % p, "h%d" % s)
    files = [x for x in os.listdir(c.path("h%d" % third)) if x.startswith("segment-")]
    if not files:
        raise CannotRun("no segment has a file of its own")
    victim = max(files, key=lambda x: os.path.getsize(c.path("h%d/%s" % (third, x))))
    os.remove(c.path("h%d/%s" % (third, victim)))
    c.node(third)
    c.node(4)
    until(lambda: victim in json.dumps(c.view(4)), 60, "the node to report it")
    recover = ["recover", "--to", c.to(third), "--accept-data-loss"]
    if not CONTROL and not SUCCEED:
        def die():
            if until(lambda: "An operator gives up" in c.log("h%d" % third), 60):
                time.sleep(1)
                c.kill("h4")
        threading.Thread(target=die, daemon=True).start()
    code, out = tessera(*recover, *([] if CONTROL else ["--give-up", victim]))
    say("recover: exit", code, out)
    if bool(code) == SUCCEED:
        raise CannotRun("recover ended otherwise than planned")
    say(must("status", "--to", c.to(third)))
    c.node(p)
    c.node(s)
    nodes = [p, s, third] if SUCCEED else [p, s]
    c.settle(nodes, 90)
    write(c.http(p), [{"put": {"id": "b0-0", "title": "again"}}])
    held = [until(lambda: export(c.http(n)), 30, "an export")[1] for n in nodes]
    status, reply = call(c.http(p), "GET", "/v1/listings/a9?token=" + last["token"])
    say(*[x for x in c.log("h%d" % p).splitlines() if "Giving up" in x])
    summary = "%d of %d listings are left, and %d of the last 10; the last token gets %s %s" % (
        len(held[0]), len(before), sum("a%d" % i in held[0] for i in range(10)), status, reply.get("code", ""))
    if SUCCEED:
        return held.count(held[0]) < 3 or status != 410, summary
    return len(held[0]) < len(before), "recover failed, and the whole group came back: " + summary


main(test)
