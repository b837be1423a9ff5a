"""All nodes are killed, and a sector of the log is zeroed on two of them, a different sector on each.

Every byte is sound on two nodes, and the third node is whole.
--control: nothing is zeroed.
"""
import glob, struct
from rig import *


def frames(path):
    """Offsets of the frames. The first is found as the one from which the longest chain starts."""
    with open(path, "rb") as f:
        data = f.read(1 << 20)
    best = []
    for at in range(8, 64):
        chain = []
        while at + 8 <= len(data) and 16 < struct.unpack_from("<i", data, at)[0] < 1 << 16:
            chain.append(at)
            at += 8 + struct.unpack_from("<i", data, at)[0]
        best = max(best, chain, key=len)
    return best


def test(c):
    c.up().make_primary(0)
    for i in range(30):
        c.must_write(0, [{"put": {"id": "a%d" % i, "title": "kettle"}}])
    time.sleep(1)
    for i in range(3):
        c.kill(i)
    for i in (0, 1):
        path = max(glob.glob(c.data(i) + "/log-*"), key=lambda p: len(frames(p)))
        if len(frames(path)) < 30:
            raise CannotRun("the log's frames were not found")
        with open(path, "r+b") as f:
            f.seek(frames(path)[-10 - 10 * i] // 512 * 512)
            f.write(bytes(0 if CONTROL else 512))
    for i in range(3):
        c.start_node(i)
    end = time.time() + 45
    while time.time() < end:
        a = c.search(2, {"q": "kettle", "fresh": True})
        if a[0] == 200:
            return a[1]["total"]["value"] != 30, "the cluster serves %d of 30 listings" % a[1]["total"]["value"]
        time.sleep(1)
    c.tails(3)
    return True, "two lost sectors: %d nodes started empty, and the cluster waits for %s" % (
        sum("Starting empty" in c.log(i) for i in range(3)), c.view().get("waiting_for"))


run(Cluster(heap="512m", cores=2), test)
