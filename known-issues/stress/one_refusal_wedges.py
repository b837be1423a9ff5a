#!/usr/bin/env python3
"""One batch that is too large for the free space is sent once, and given up. A steady feed of deletes then fills the disks for good, and a lower --keep-deletes frees nothing.
The control leaves that batch out."""
import base64, os, time
import rig
from rig import brief, say
rig.own_mounts()
def test(c):
    for i in range(3): c.tmpfs("n%d" % i, "32m")
    c.up(); p = c.primary()
    c.must_write(p, [{"put": {"id": "a", "title": "kettle"}}])
    if not rig.CONTROL:
        say("the large batch:", brief(c.write(p, [{"put": {"id": "big%d" % j, "details": base64.b64encode(os.urandom(3000)).decode()}} for j in range(7900)])))
        time.sleep(3)
    end, refused, n = time.time() + 65, 0, 0
    while time.time() < end and refused < 25:
        a = c.write(p, [{"delete": {"id": os.urandom(120).hex()}, "version": 1} for _ in range(400)])
        refused = 0 if a[0] == 200 else refused + 1
        n += 1
        if n % 50 == 0: say(n, a[0], c.status(p)["disk_bytes"] >> 20, "MiB")
        time.sleep(0.1)
    say("the feed has stopped; a put gets", brief(c.write(p, [{"put": {"id": "b"}}])))
    say(c.cli("set", "--keep-deletes", "1s", "--to", "127.0.0.1:%d" % c.port(p)).stdout.strip())
    end = time.time() + float(os.environ.get("WAIT", 40))
    while time.time() < end:
        d = c.write(p, [{"delete": {"id": "none"}}])
        a = c.write(p, [{"put": {"id": "b", "title": "new kettle"}}])
        if a[0] == 200: return False, "puts are taken"
        time.sleep(0.1)
    return True, "with --keep-deletes 1s, a catalogue of one listing takes %d MiB; a delete gets %s and a put %s" % (c.status(p)["disk_bytes"] >> 20, d[0], brief(a, 130))
rig.run(rig.Cluster(nodes=3, heap="700m", cores=2, java="-XX:TieredStopAtLevel=1", init=["--keep-deletes", "2s", "--pin-lease", "1s"]), test)
