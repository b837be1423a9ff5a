"""Two of a partition's three nodes are killed, and a standby is left. Reads stop. In the control the builder is left."""
import time

from rig import CONTROL, main, until


def test(c):
    names = c.up(2, size=3, heap="320m")
    builder = c.leader(0)
    standbys = [name for name in c.groups[0] if name != builder]
    victims = standbys if CONTROL else [builder, standbys[0]]
    c.kill(*victims)
    time.sleep(8)
    statuses = lambda: {c.read(name) for name in names if name not in victims}
    return not until(lambda: statuses() == {200}, 32), f"with one node of partition 0 running, plain reads get {statuses()}"


main(test)
