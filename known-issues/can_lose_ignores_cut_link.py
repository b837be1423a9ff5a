"""Of three nodes, one has lost its link to the primary. The cluster says what it could lose, and then loses that.

The control cuts nothing.
"""
import time

from rig import CONTROL, main, puts, say


def test(c):
    primary, cut_off, third = c.plain(3)
    c.write(primary, puts("x", 20))
    if not CONTROL:
        c.cut([cut_off], [primary])
    time.sleep(20)
    c.write(cut_off, puts("x", 20))
    claims = {n: c.view(n).get("can_lose_nodes") for n in (primary, cut_off, third)}
    say("can_lose_nodes:", claims)
    c.kill(third)
    time.sleep(2)
    took = c.write(primary, puts("y", 2), patience=45, required=False) or c.write(cut_off, puts("y", 2), patience=5, required=False)
    return any(claims.values()) and not took, "can_lose_nodes was %s; after the loss of %s a write was %s" % (
        claims, third, "saved" if took else "refused for 50 s")


main(test)
