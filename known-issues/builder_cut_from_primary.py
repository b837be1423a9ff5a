"""Only the link between the primary and one partition's builder fails.

The control cuts the link between the primary and a standby of that partition instead.
"""
import time

from rig import CONTROL, main, puts, say, tessera


def test(c):
    c.create("--partitions", 2)
    names = [g + str(i) for g in "pab" for i in range(3)]
    for n in names:
        c.node(n, "--partition", {"p": "primary", "a": 0, "b": 1}[n[0]])
    c.settle(names, fail_over=True)
    c.write("p0", puts("x", 20))
    roles = {n: c.status(n).get("role") for n in names}
    primary = next(n for n in names if roles[n] == "primary")
    victim = next(n for n in names if n[0] == "a" and roles[n] == ("standby" if CONTROL else "builder"))
    say("cutting", primary, "from", victim)
    c.cut([primary], [victim])
    end = time.time() + 60
    saved = []
    while time.time() < end:
        # Single listings, as sellers send them: some are of the other partition.
        for op in puts("y", 4):
            if c.try_write(primary, [op], timeout=1)[0] == 200:
                saved.append(time.time())
        time.sleep(0.2)
    writes = {n: c.try_write(n, puts("z", 20), timeout=6)[0] for n in names}
    reads = {n: c.call(n, "GET", "/v1/search?q=kettle&limit=1")[0] for n in names}
    say("writes", writes, "reads", reads)
    say(tessera("status", "--to", c.to("b0"))[1])
    c.heal()
    c.write(primary, puts("z", 20))
    took, served = (sum(s == 200 for s in got.values()) for got in (writes, reads))
    return took == 0 or served == 0, "60 s after the link %s-%s failed, %d of 9 nodes took a write and %d served a read" % (primary, victim, took, served)


main(test)
