"""Upgraded nodes give up a file of keys before the formats have risen. In the control the cluster never ran 0.4.0."""
import concurrent.futures
import glob
import os
import time

from rig import CONTROL, TESSERA, CannotTell, earlier, lines, main, puts, tessera, until

WRITERS = 48


def key_files(c):
    return glob.glob(c.dir + "/n*/keys-*")


def use_keys(c, name, end):
    connection = c.connect(name)
    while len(key_files(c)) < 2 and time.time() < end:
        for _ in range(50):
            c.call(name, "POST", "/v1/writes", lines(puts("filler", 1)), {"Idempotency-Key": os.urandom(16).hex()}, conn=connection)


def test(c):
    c.program = TESSERA if CONTROL else earlier("b0401fef")
    *names, stopped = c.plain(3)
    c.kill(stopped)  # It is not removed, so the formats stay.
    c.program = TESSERA
    for name in reversed(names):
        c.stop(name)
        c.node(name)
        c.settle(names)
    began = time.time()
    until(lambda: c.try_write(names[0], puts("x", 1), "applied")[0] == 200, 30, "the write")
    with concurrent.futures.ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(lambda _: use_keys(c, names[0], began + 120), range(WRITERS)))
    time.sleep(3)
    c.kill(*names)
    lost = key_files(c)
    if not lost:
        raise CannotTell("no file of keys was written")
    for path in lost:
        os.remove(path)
    for name in names:
        c.node(name)
    give_up = ["--accept-data-loss", "--give-up", ",".join({os.path.basename(path) for path in lost})]
    until(lambda: any(tessera("recover", "--to", c.to(name), *give_up)[0] == 0 for name in names), 120, "recover")
    c.settle(names)
    c.write(names[0], puts("u", 1))
    age_ms = int((time.time() - began + 1) * 1000)
    answer = c.call(names[0], "POST", f"/v1/writes/settle?age_ms={age_ms}", None, {"Idempotency-Key": "applied"})[1]
    return "x0" in c.fresh_ids(names[0]) and answer.get("never_applied") is True, f"the settle of an applied write got {answer}"


main(test)
