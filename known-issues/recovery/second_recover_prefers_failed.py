#!/usr/bin/env python3
"""The primary and a standby are down, and the standby is gone for good. They alone have the last 16,000 listings, in four segments.
`recover` at the third node fails, since its second node dies. Then the primary comes back, with one flipped bit in one of those segments.
The operator runs `recover` again and does as it says, which should cost only that segment.
--control: no first `recover`.
"""
from rig import *


def test(rig):
    c = rig.cluster(coordinators=1).start(3, "--pin-lease", "1s")
    p = c.primary(1)
    s, third = [n for n in (1, 2, 3) if n != p]
    r = random.Random(1)

    def load(prefix, batches):
        for b in range(batches):
            write(c.http(p), [{"put": {"id": "%s%d-%d" % (prefix, b, i), "title": "kettle", "blob": r.randbytes(150).hex()}} for i in range(500)])

    def segments(n):
        return {x for x in os.listdir(c.path("h%d" % n)) if x.startswith("segment-")}

    load("a", 8)
    time.sleep(4)
    c.kill("h%d" % third)
    load("b", 32)
    time.sleep(6)
    before = export(c.http(p))[1]
    c.kill("h%d" % p, "h%d" % s)
    theirs = sorted(segments(p) & segments(s) - segments(third))
    if len(theirs) < 2:
        raise CannotRun("too few segments have files of their own: %s" % [segments(n) for n in (p, s, third)])
    for n, name in zip((p,), theirs):
        path = c.path("h%d/%s" % (n, name))
        with open(path, "r+b") as f:
            at = os.path.getsize(path) // 2
            os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1]), at)
    c.node(third)
    c.node(4)
    until(lambda: len([n for n in c.view(third).get("nodes", []) if not n["missing"]]) == 2, 60, "two nodes")
    if not CONTROL:
        def die():
            while "Following" not in c.log("h4"):
                time.sleep(0.002)
            c.kill("h4")
        threading.Thread(target=die, daemon=True).start()
        code, out = tessera("recover", "--to", c.to(third), "--accept-data-loss")
        say("recover: exit", code, out)
        if not code:
            raise CannotRun("the recovery was to fail")
    else:
        c.kill("h4")
    c.node(p)
    until(lambda: re.search("Giving up this node's log|keeps its log", c.log("h%d" % p)), 90, "the node to find the damage")
    dropped = [x for x in c.log("h%d" % p).splitlines() if "Giving up this node's log" in x]
    say(*dropped)
    to, more = third, []
    for _ in range(5):
        code, out = tessera("recover", "--to", c.to(to), "--accept-data-loss", *more)
        say("recover:", out)
        if not code:
            break
        to = p if "h%d at" % p in out else to
        more = ["--give-up", theirs[0]] if to == p else []
    c.settle([p, third])
    have = until(lambda: export(c.http(p)), 30, "an export")[1]
    return len(have) < len(before) // 2, "the node with the best log %s, and %d of %d listings are left" % (
        "dropped it" if dropped else "kept it", len(have), len(before))


main(test)
