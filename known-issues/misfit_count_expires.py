"""`schema add` adds its field, and then exits with 1 and no count, if reading the catalogue takes longer than `--max-pin-age`.

300,000 listings and an age of 500 ms stand for a large catalogue and the default. The control has the default age.
"""
import time

from rig import CONTROL, finish, main, must, puts, say, start


def test(c):
    c.up(1)
    for batch in range(30):
        c.write("p0", puts("a%d-" % batch, 10000, colour="red " * 50))
    if not CONTROL:
        must("set", "--to", c.to("p0"), "--max-pin-age", "500ms")
    for _ in range(2):
        job = start("schema", "add", "colour", "--type", "keyword", "--to", c.to("p0"))
        while job.poll() is None:
            c.write("p0", puts("b", 1))
            time.sleep(0.1)
        code, out = finish(job)
        say(code, out)
        if code == 0:
            return False, "the field is added, and its values are counted"
    return True, "the command and its repeat exit with %s, and count nothing" % code


main(test)
