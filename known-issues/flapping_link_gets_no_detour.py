"""The link between the primary and a builder is down for 1.8 s and up for 0.3 s, by turns. In the control it stays down."""
import threading
import time

from rig import CONTROL, main, puts


def test(c):
    c.up(2, size=3, heap="320m")
    primary, builder = c.role("primary")[0], c.role("builder")[0]
    end = time.time() + 50

    def flap():
        while time.time() < end:
            c.cut([primary], [builder])
            time.sleep(50 if CONTROL else 1.8)
            c.heal()
            time.sleep(0.3)

    threading.Thread(target=flap).start()
    time.sleep(15)
    slow = 0
    while time.time() < end:
        slow += c.try_write(primary, puts("y", 20), timeout=1)[0] != 200
    return slow > 5, f"from 15 s into the fault, {slow} writes failed or took over a second"


main(test)
