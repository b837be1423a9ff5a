"""A builder's peer port gets no packet of over 1,400 bytes, as if its MTU were too low. The control does that to its standby."""
from rig import CONTROL, ids_in, main, until


def test(c):
    c.up(2, size=3, heap="320m")
    builder = c.leader(0)
    victim = next(name for name in c.groups[0] if name != builder) if CONTROL else builder
    batches = [[{"put": {"id": next(ids_in(partition, 2, "k")), "description": "red " * 1000}}] for partition in (1, 0)]
    c.drop("tcp dport %d meta length > 1400" % c.peer_ports(victim)[0])
    statuses = lambda: [c.try_write("b1", batch, timeout=12)[0] for batch in batches]
    # The primary gives a vote 60 s.
    return not until(lambda: statuses() == [200, 200], 100), f"writes for the two partitions get {statuses()}"


main(test)
