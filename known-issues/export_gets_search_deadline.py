"""With partitions, an export with `typos` fails as `overloaded` on an idle cluster if its filter takes over 10 s to scan.

The control has the same listings and export, in one partition. With --no-typos it has two partitions, and no `typos`.
"""
import http.client
import json
import random
import sys
import time

from rig import CONTROL, CannotTell, main

WORDS = "café lamp table chair sofa kettle linen steel glass stone wool brass".split()
PHRASES = [{"description": {"phrase": "%s %s" % (WORDS[i % 12], WORDS[i % 12 - 1 - i // 12])}} for i in range(16)]


def test(c):
    names = c.up(1 if CONTROL else 2, "--max-lag", "30s", heap="320m", index_memory="256MiB")
    r = random.Random(1)
    for first in range(0, 1200, 100):
        c.write(names[0], [{"put": {"id": "i%d" % i, "description": " and ".join(r.choices(WORDS, k=3000))}} for i in range(first, first + 100)])
    last = c.write(names[0], [{"put": {"id": "wanted%d" % i, "description": "kettle and table lamp"}} for i in range(3)])
    time.sleep(3)
    request = {"q": "kettle", "typos": "--no-typos" not in sys.argv, "filter": {"$or": PHRASES}, "fields": [], "token": last["token"], "wait_ms": 5000}
    began, lines = time.time(), []
    conn = http.client.HTTPConnection("127.0.0.1", c.http("p1" if CONTROL else "a1"), timeout=280)
    try:
        conn.request("POST", "/v1/export", json.dumps(request))
        for line in conn.getresponse():
            lines.append(json.loads(line))
    except (OSError, http.client.HTTPException):
        pass
    end, took = lines[-1] if lines else {}, time.time() - began
    if "error" not in end and "done" not in end:
        raise CannotTell("the export ended with %s after %.0f s" % (end, took))
    if "done" in end and took < 10:
        raise CannotTell("the export took only %.0f s" % took)
    return end != {"done": True, "count": 3}, "the only request of the cluster ended after %.0f s with %s" % (took, json.dumps(end))


main(test)
