#!/usr/bin/env python3
"""quota_wedge.py [SIZES] [--control]. Three nodes have quotas (MiB, default 28,28,28). Six sellers put their listings again and again, and now and then delete them. There is no fault, but `--restart` restarts one standby.
After 18 s they stop, and a delete of one listing must be taken within 75 s. With `--plain` the sizes are whole disks. In the control they are 400 MiB. It is a race: up to ROUNDS clusters are tried."""
import os, random, subprocess, sys, threading, time
import rig
from rig import brief, say
from quota import QUOTA
rig.own_mounts()
SIZES = ([a for a in sys.argv[1:] if "," in a] or ["28,28,28"])[0].split(",")
GROUPS = [(20, 500), (50, 1000), (300, 2000), (1500, 3000), (5, 100), (800, 500)]


def once(c):
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", c.path("quota.so"), "-xc", "-", "-ldl"], input=QUOTA.encode(), check=True)
    for i, size in enumerate(SIZES):
        c.tmpfs("n%d" % i, "400m" if rig.CONTROL else size + "m")
    c.create()
    for i in range(3):
        c.start_node(i, env={} if "--plain" in sys.argv else {"LD_PRELOAD": c.path("quota.so")})
    c.ready()
    c.make_primary(0)
    end = time.time() + 18

    def seller(g):
        count, size = GROUPS[g]
        n = 0
        while time.time() < end:
            n += 1
            ids = ["g%d-%d" % (g, j) for j in range(count)]
            c.write(random.randrange(3), [{"delete": {"id": k}} for k in ids] if random.random() < .25 else
                    [{"put": {"id": k, "stock": g, "price": n, "details": os.urandom(size).hex()}} for k in ids], timeout=20)
            time.sleep(.2 + count / 1000)

    sellers = [threading.Thread(target=seller, args=(g,)) for g in range(len(GROUPS))]
    [t.start() for t in sellers]
    if "--restart" in sys.argv:
        time.sleep(random.uniform(7, 13))
        c.kill(2)
        c.start_node(2, env={} if "--plain" in sys.argv else {"LD_PRELOAD": c.path("quota.so")})
    [t.join() for t in sellers]
    end = time.time() + 75
    while (a := c.write(0, [{"delete": {"id": "g3-1"}}], timeout=15))[0] != 200 and time.time() < end:
        time.sleep(.5)
    say(brief(a, 120), [(s.get("role"), s.get("epoch"), s.get("serving"), s.get("disk_bytes", 0) >> 20, os.path.getsize(c.data(i) + "/ballast") >> 10)
                        for i, s in enumerate(map(c.status, range(3)))])
    return a


def test(first):
    for n in range(int(os.environ.get("ROUNDS", "12"))):
        c = rig.Cluster(nodes=3, heap="512m", cores=2, java="-XX:TieredStopAtLevel=1")
        try:
            a = once(c)
            if a[0] != 200:
                c.tails(8)
                subprocess.call("ls -ls %s/n*/data" % c.dir, shell=True)
                return True, "in round %d, 75 s after the sellers stopped, a delete gets %s" % (n + 1, brief(a, 130))
        finally:
            c.close()
    return False, "deletes were taken"


rig.run(rig.Cluster(), test)
