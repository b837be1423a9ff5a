#!/usr/bin/env python3
"""How long a small write takes to be searchable on a standby, beside one write by filter over a large seller.

LISTINGS (1,000,000) sets the size. `--control` gives each filter a seller with 100 listings.
"""

import itertools
import os
import sys
import threading
import time

import rig
from rig import ask, call, lines, now

LISTINGS, seller = int(os.environ.get("LISTINGS", 1_000_000)), "small" if "--control" in sys.argv else "large"
cluster = rig.Cluster(nodes=3, coordinators=1, options=os.environ.get("OPTIONS", "-Xmx2g -XX:ActiveProcessorCount=4"))
primary, standbys, _ = cluster.roles()
for first in range(0, LISTINGS, 10000):
    batch = "\n".join('{"put":{"id":"a%d","title":"kettle %d","seller":"%s","stock":5,"popularity":%d},"version":1}' % (i, i % 997, "small" if i < 100 else "large", i * 7919 % 1000)
                      for i in range(first, first + 10000))
    while ask(primary.http, "POST", "/v1/writes", batch, f"load{first}")[0] != 200:
        time.sleep(0.2)
time.sleep(10)
samples, refusals, worst = [], [], 0


def probe():
    for n in itertools.count():
        start = now()
        while (answer := ask(standbys[0].http, "PUT", "/v1/listings/probe", {"stock": n}, f"p{n}"))[0] != 200:
            refusals.append((now(), answer[1].get("code")))
            time.sleep(0.02)
        while (read := ask(standbys[1].http, "GET", f"/v1/listings/probe?wait_ms=30000&token={answer[1]['token']}", timeout=40))[0] != 200:
            refusals.append((now(), read[1].get("code")))
            time.sleep(0.02)
        samples.append((start, now()))
        time.sleep(0.05)


threading.Thread(target=probe, daemon=True).start()
time.sleep(5)
print(f"no large write: worst {max(b - a for a, b in samples):.2f} s in {len(samples)} probes")
where = {"seller": seller}
for number, line in enumerate([{"patch_where": where, "set": {"stock": 0}}, {"patch_where": where, "add": {"stock": 1}}, {"patch_where": where, "set": {"stock": 2}, "version": 2},
                               {"patch_where": where, "set": {"condition": "used"}}, {"delete_where": where, "version": 3}]):
    start, epoch = now(), ask(primary.http, "GET", "/v1/status")[1]["epoch"]
    status, answer = ask(standbys[0].http, "POST", "/v1/writes", lines([line]), f"bulk{number}", timeout=120)
    took = now() - start
    time.sleep(4)
    while samples[-1][0] < start + took and now() < start + took + 60:
        time.sleep(0.5)
    longest = max([b - a for a, b in samples if b > start], default=60)
    worst = max(worst, longest)
    print(f"{lines([line])}: {status} {answer.get('matched', answer.get('detail'))} in {took:.1f} s; send to searchable at worst {longest:.2f} s;",
          f"refusals {sorted({str(code) for at, code in refusals if at > start})}; takeovers {ask(standbys[0].http, 'GET', '/v1/status')[1]['epoch'] - epoch}", flush=True)
print(f"BUG: another seller's change took {worst:.1f} s to be searchable" if worst > 1 else f"OK: every change was searchable within {worst:.2f} s")
sys.exit(1 if worst > 1 else 0)
