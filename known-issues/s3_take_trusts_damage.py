"""One byte of one object changes in the store. Every later `take` succeeds, and none of its backups can be restored. The control changes no byte."""
import os
import time

from rig import CONTROL, CannotTell, main, puts
from rig.s3 import OBJECTS, VERIFY, run, start_store, take


def test(c):
    start_store()
    c.up(1)
    c.write("p0", [{"put": {"id": f"a{number}", "title": os.urandom(32).hex()}} for number in range(10000)])
    time.sleep(20)  # A merge would replace the file that is to be damaged.
    if run(c, "first", *take(c, "p0"))[0]:
        raise CannotTell("no backup was taken")
    if not CONTROL:
        max((body for body, _ in OBJECTS.values()), key=len)[1000] ^= 1
        run(c, "warning", *VERIFY)
    c.write("p0", puts("b", 1))
    if run(c, "second", *take(c, "p0"))[0]:
        return False, "take fails"
    status, said = run(c, "verify", *VERIFY)
    return status != 0, "another take exits with 0, and verify then says: " + said


main(test)
