"""The disks are full, and other clients have settled some thousands of keys since. A put of the Java client gets no answer.
That client then sends no delete, though the cluster takes deletes.

Needs root, for disks of 48 MiB. --control: the others have settled ten keys.
"""
import concurrent.futures
import os
import signal
import time

from rig import CONTROL, Client, main, say, until


def test(c):
    names = ["n0", "n1"]
    c.create("--pin-lease", "1s")
    for n in names:
        c.small_disk(n, "48m")
        c.node(n)
    c.settle(names)
    client = Client(c, names, 3000)
    count, last = 0, time.time()
    while time.time() < last + 6:
        if c.try_write("n0", [{"put": {"id": "a%d" % (count + i), "title": "kettle", "blob": os.urandom(2000).hex()}} for i in range(50)])[0] == 200:
            count, last = count + 50, time.time()
        else:
            time.sleep(0.2)
    settle = lambda _: c.call("n0", "POST", "/v1/writes/settle", "", {"Idempotency-Key": os.urandom(18).hex()})[0] == 409
    settled, end = sum(map(settle, range(10))), time.time() + 240
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        while not CONTROL and time.time() < end and (more := sum(pool.map(settle, range(160)))):
            settled += more
    c.send(signal.SIGSTOP, *names)
    say(count, "listings,", settled, "keys settled; the put:", client.ask("put", "late")[:60])
    c.send(signal.SIGCONT, *names)
    time.sleep(4)
    c.settle(names, 30)
    mine = until(lambda: client.ask("delete", "a1", "a2").startswith("returned"), 30) or client.ask("delete", "a1", "a2")
    theirs = c.try_write("n0", [{"delete": {"id": "a3"}}, {"delete": {"id": "a4"}}])[0]
    return mine is not True and theirs == 200, "after %d settled keys, a delete over HTTP gets %d, and the client's, for 30 s: %s" % (settled, theirs, str(mine)[:130])


main(test)
