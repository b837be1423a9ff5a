"""If each put takes the store 8 s, `take` renews its lock for ever, and copies nothing. In the control a put takes 6 s."""
import time

from rig import CONTROL, main, puts, until
from rig.s3 import HOOKS, begin, start_store, take


def test(c):
    start_store()
    c.up(1)
    c.write("p0", puts("a", 10))
    keys = []

    def linger(who, method, key):
        if method == "PUT":
            time.sleep(6 if CONTROL else 8)
            keys.append(key)

    HOOKS["before"] = linger
    begin(c, "take", *take(c, "p1"))
    is_stuck = lambda: len(keys) >= 12 and all(key.endswith(".lock") for key in keys)
    until(lambda: c.procs["take"].poll() is not None or is_stuck(), 240, "the command")
    return is_stuck(), "take has made %d puts, of %s" % (len(keys), sorted(set(keys)))


main(test)
