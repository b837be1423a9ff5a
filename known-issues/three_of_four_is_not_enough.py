"""All four nodes are killed at once, and three are started again: the standbys. The control leaves a standby off instead."""
from rig import CONTROL, main, puts


def test(c):
    names = c.plain(4)
    c.write(names[0], puts("x", 20))
    c.kill(*names)
    names.pop(1 if CONTROL else 0)
    for n in names:
        c.node(n)
    took = c.write(names[0], puts("y", 2), patience=60, required=False)
    return not took, "three of four nodes are back, and " + ("a write was saved" if took else "after 60 s they wait for %s" % c.view(names[0]).get("waiting_for"))


main(test)
