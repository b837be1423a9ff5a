"""A partition whose standby has a full disk cannot commit, but its builder says that it can.
The primary's one open round then waits 60 s for its vote, and no write, for any partition, gets an answer.

Something other than Tessera fills the disk of partition 1's standby, as a log file would.
A batch for partition 1 is sent, and then batches for partition 0 alone, and one key is settled.
Each must be applied or refused within a few seconds. The control kills that standby instead.
"""
import os
import subprocess
import threading
import time

from rig import CONTROL, ids_in, main, say


def test(c):
    for name in ("b0", "b1"):
        c.small_disk(name, "200m")
    c.up(2, heap="320m")
    zero, one = ids_in(0, 2, "x"), ids_in(1, 2, "x")
    stock = [next(one) for _ in range(3000)]
    c.write("p0", [{"put": {"id": id, "title": "kettle"}} for id in stock])
    standby = next(n for n in c.groups[1] if n != c.leader(1))
    ended = threading.Event()

    def sell():
        while not ended.wait(0.05):
            c.try_write("p1", [{"delete": {"id": stock.pop()}}], timeout=20)

    threading.Thread(target=sell, daemon=True).start()
    time.sleep(1)
    if CONTROL:
        c.kill(standby)
    else:
        subprocess.run(["dd", "if=/dev/zero", "of=" + c.path(standby) + "/other", "bs=64k"], stderr=subprocess.DEVNULL)
    began, in_doubt, key = time.time(), [], None
    while time.time() - began < 35:
        start, key = time.time(), os.urandom(9).hex()
        status, reply = c.try_write("p0", [{"put": {"id": next(zero)}}], key, timeout=20)
        if status not in (200, 429, 503) or time.time() - start > 8:
            say("a batch for partition 0: %d after %.1f s: %s" % (status, time.time() - start, reply.get("detail")))
            in_doubt.append(status)
        time.sleep(0.2)
    settled = c.call("p0", "POST", "/v1/writes/settle", None, {"Idempotency-Key": key}, timeout=20)
    ended.set()
    say("settling the last key:", settled)
    return len(in_doubt) > 1, "%d batches for the healthy partition got no verdict in 35 s (%s); settling the last key gave %d" % (
        len(in_doubt), in_doubt, settled[0])


main(test)
