#!/usr/bin/env python3
"""Two slow exports run on one node beside one client that writes listings one by one. The node is killed. The later export cannot go on
from its cursor on any node, a moment after its snapshot was in use. The schema has 200 fields, so that some 4,000 commits
suffice; the default one needs about 32,000. `--control` slows the writer to 20 a second.
"""

import http.client
import json
import sys
import tempfile
import threading
import time

import rig
from rig import ask, call, lines, now

control = "--control" in sys.argv
fields = {"title": {"type": "text"}, "stock": {"type": "integer"}, **{f"f{i}": {"type": "keyword" if i % 2 else "integer"} for i in range(200)}}
with tempfile.NamedTemporaryFile("w") as schema:
    json.dump({"fields": fields, "rank": "stock"}, schema)
    schema.flush()
    cluster = rig.Cluster(nodes=4, coordinators=1, init=["--schema", schema.name], options="-Xmx1g -XX:ActiveProcessorCount=2")
primary, standbys, (replica,) = cluster.roles()
for first in range(0, 60000, 2000):
    batch = lines({"put": {"id": f"a{i}", "title": f"kettle {i % 97}", "stock": 1, "blob": "x" * 600}} for i in range(first, first + 2000))
    while ask(primary.http, "POST", "/v1/writes", batch)[0] != 200:
        time.sleep(0.2)
written, stop = [0], threading.Event()


def write():
    while not stop.wait(0.05 if control else 0.002):
        written[0] += call(primary.http, "PUT", f"/v1/listings/a{written[0] * 7 % 60000}", {"title": f"pot {written[0] % 89}", "stock": 2}, f"k{written[0]}")[0] == 200


def export(cursors):
    connection = http.client.HTTPConnection("127.0.0.1", replica.http, timeout=30)
    connection.request("POST", "/v1/export", "{}")
    for number, line in enumerate(connection.getresponse()):
        if line.startswith(b'{"cursor"'):
            cursors.append(json.loads(line)["cursor"])
        if number % 25 == 0 and stop.wait(0.1):  # 160 kB a second
            return


threading.Thread(target=write, daemon=True).start()
exports, began = [[], []], now()
for cursors in exports:
    threading.Thread(target=export, args=(cursors,), daemon=True).start()
    time.sleep(2.0137)
while now() < began + 30 or not control and now() < began + 130 and written[0] < 6000:
    time.sleep(1)
print(f"{written[0]} writes in {now() - began:.0f} s; killing the node of the exports")
stop.set()
replica.kill()
killed, failed = now(), 0
for number, cursors in enumerate(exports, 1):
    answers = [call(node.http, "POST", "/v1/export", {"after": cursors[-1], "fields": []}) for node in [primary, *standbys]]
    print(f"export {number}, {now() - killed:.1f} s after the kill:", [status if status == 200 else json.loads(text)["detail"] for status, text, _ in answers])
    failed += all(status != 200 for status, _, _ in answers)
print(f"BUG: {failed} of 2 exports could go on nowhere, well inside the lease" if failed else "OK: both exports went on")
sys.exit(1 if failed else 0)
