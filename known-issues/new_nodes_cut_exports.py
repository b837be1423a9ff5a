"""Adding nodes to a partition cuts running exports, although its two old nodes are well and have the snapshot.

Four nodes run an export each, while five nodes join partition 0. The control adds three.
The order in which a node asks the others follows from their names and the order in which they came. With these, p1 tries four of the new ones first.
"""
import http.client
import json
import os
import socket
import threading
import time

from rig import CONTROL, CannotTell, main, say

COUNT = 20000


def test(c):
    names = c.up(2, "--max-lag", "20s", "--pin-lease", "3s", heap="320m", index_memory="256MiB")
    for first in range(0, COUNT, 4000):
        c.write("p0", [{"put": {"id": "i%05d" % i, "stock": 0, "notes": os.urandom(600).hex()}} for i in range(first, first + 4000)])
    time.sleep(8)
    hurry, over, ends = threading.Event(), threading.Event(), {}

    def write():
        while not over.wait(0.3):
            c.write("p0", [{"patch": {"id": "i%05d" % i, "stock": int(time.time())}} for i in range(20)])

    def export(name):
        conn = http.client.HTTPConnection("127.0.0.1", c.http(name), timeout=60)
        conn.connect()
        conn.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 15)
        try:
            conn.request("POST", "/v1/export", "{}")
            for line in conn.getresponse():
                ends[name] = line
                hurry.wait(0.015)
        except (OSError, http.client.HTTPException):
            pass

    threading.Thread(target=write, daemon=True).start()
    exports = [threading.Thread(target=export, args=(name,), daemon=True) for name in ("p0", "p1", "b0", "b1")]
    for thread in exports:
        thread.start()
    time.sleep(2)
    new = ["a2", "a3", "a5", "a4", "a6"][:3 if CONTROL else 5]
    for name in new:
        c.node(name, "--partition", 0)
        c.settle([name])
        time.sleep(2)
    say("oldest snapshots:", {n: c.get(n, "/v1/status").get("oldest_snapshot") for n in ["a0", "a1"] + new})
    time.sleep(5)
    hurry.set()
    for thread in exports:
        thread.join(90)
    over.set()
    ends = {name: json.loads(line) for name, line in ends.items()}
    if not all(c.get(n, "/v1/status").get("serving") for n in names) or not all("done" in end or "error" in end for end in ends.values()):
        raise CannotTell("a node or an export stopped for another reason: %s" % str(ends)[:500])
    cut = {name: end["error"] for name, end in ends.items() if "error" in end}
    return bool(cut), "after %d nodes joined, %d of 4 exports were cut. %s" % (len(new), len(cut), cut or "")


main(test)
