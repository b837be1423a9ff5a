#!/usr/bin/env python3
"""A batch that lacks room on a disk that is not short gets `unavailable`, while the deletes that its late puts need go on ageing.

The batch comes 2 s after a delete that is kept for 20 s, and is repeated as `unavailable` asks. After 30 s the disks are made larger.
--control fills the disks until they are short, so that the batch waits just as long. --where puts a patch_where in place of the many puts.
"""
import base64, os, subprocess, sys, time
import rig
from rig import brief, say
rig.own_mounts()

def listings(prefix, count):
    return [{"put": {"id": "%s-%d" % (prefix, j), "seller": "s", "title": "kettle", "details": base64.b64encode(os.urandom(3000)).decode()}} for j in range(count)]

def test(c):
    c.tmpfs("n0", "100m"), c.tmpfs("n1", "100m")
    c.up()
    p = c.primary()
    for n in range(56):
        c.must_write(p, listings("old%d" % n, 250))
        time.sleep(0.1)
    time.sleep(5)
    say({k: c.status(p).get(k) for k in ("disk_bytes", "free_disk_bytes", "short_of_disk")})
    c.must_write(p, [{"put": {"id": "sold", "title": "sold"}, "version": 3}])
    c.must_write(p, [{"delete": {"id": "sold"}, "version": 5}, {"patch": {"id": "waiting", "price": 7}, "version": 5}])
    deleted = time.time()
    time.sleep(2)
    late = [{"put": {"id": "sold", "title": "sold"}, "version": 4}, {"put": {"id": "waiting", "price": 1}, "version": 4}]
    batch = rig.lines(late + ([{"patch_where": {"seller": "s"}, "set": {"title": "sale"}}] if "--where" in sys.argv else listings("new", 7500)))
    raised, last = False, None
    while time.time() < deleted + 100:
        spare = c.status(p)["free_disk_bytes"] - (2 << 20)
        if rig.CONTROL and not raised and spare > 0:
            subprocess.call(["fallocate", "-l", str(spare), c.path("n%d/other-%f" % (p, time.time()))])
            time.sleep(1)
        answer = c.write(p, batch, "feed-1")
        now = (answer[0], answer[1].get("detail"), c.status(p).get("short_of_disk"))
        if now != last:
            say("%.0f s after the delete: %s; short_of_disk: %s" % (time.time() - deleted, brief(answer), now[2]))
        last = now
        if not answer[1].get("retryable"):
            break
        if not raised and time.time() > deleted + 30:
            raised = True
            for name in ("n0", "n1"):
                subprocess.check_call(["mount", "-o", "remount,size=600m", c.path(name)])
        time.sleep(2)
    if answer[0] != 200:
        raise rig.CannotRun(brief(answer))
    sold, waiting = (rig.call(c.port(p), "GET", "/v1/listings/%s?fresh=true" % k) for k in ("sold", "waiting"))
    return sold[0] == 200 or '"price": 7' not in rig.json.dumps(waiting[1]), "sold: %s; waiting: %s" % (brief(sold), brief(waiting))

rig.run(rig.Cluster(nodes=2, heap="1500m", init=["--keep-deletes", "20s", "--pin-lease", "1s"]), test)
