#!/usr/bin/env python3
"""Under a primary of 7a438ea, a new replica on a slow link gives a backup without limits that were set 8 s before.

--control runs the new release on every node.
"""
import socket, threading
from rig import *
SECOND = OLD.replace("3657139", "7a438ea") if OLD else None


def test(rig):
    rate = [None]
    server = socket.create_server(("127.0.0.1", PORT + 60))

    def pump(a, b, slow):
        try:
            while data := a.recv(16384):
                b.sendall(data)
                if slow and rate[0]:
                    time.sleep(len(data) / rate[0])
        except OSError:
            pass
        a.close(); b.close()

    def accept():
        while True:
            a = server.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", PORT + 14))
            except OSError:
                a.close(); continue
            for x in ((a, b, True), (b, a, False)):
                threading.Thread(target=pump, args=x, daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    c = rig.cluster(coordinators=1).start(3, release=NEW if CONTROL else SECOND)
    c.spawn("h4", ["node", "--name", "h4", "--data", c.path("h4"), "--coordinators", c.ensemble, "--http", c.to(4), "--index-memory", "256MiB",
                   "--peer", "127.0.0.1:%d" % (PORT + 14), "--advertise-peer", "127.0.0.1:%d" % (PORT + 60)])
    c.settle([1, 2, 3, 4])
    P = c.http(c.primary(1))
    for low in range(0, 30000, 3000):
        write(P, [{"put": {"id": "a%d" % i, "title": os.urandom(60).hex(" ", 3), "popularity": i % 1000}} for i in range(low, low + 3000)])
    time.sleep(12)
    until(lambda: c.status(4).get("listings") == 30000, 60, "h4")
    rate[0] = 50_000
    merges = call(P, "GET", "/v1/status")[1]["merges"]
    write(P, [{"delete_where": {"popularity": {"lt": 500}}}])
    until(lambda: call(P, "GET", "/v1/status")[1]["merges"] > merges, 90, "a merge")
    say(must("set", "--keep-deletes", "72h", "--to", c.to(4)))
    time.sleep(8)
    code, out = tessera("backup", "take", "--to", c.to(4), "--dir", rig.path("backups"))
    say(out)
    if code:
        if "too_stale" not in out:
            raise CannotRun(out)
        return False, "the replica refused the backup with too_stale"
    c.kill_all()
    r = rig.cluster("r", 30, 1)
    r.coordinators(True)
    must("restore", "--from", rig.path("backups"), "--name", "h1", "--data", r.path("h1"), "--coordinators", r.ensemble)
    r.node(1); r.node(2); r.settle([1, 2])
    hours = call(r.http(1), "GET", "/v1/config")[1]["limits"]["keep_deletes_ms"] / 3600000
    return hours != 72, "the backup began 8 s after --keep-deletes was set to 72h, and restores with %gh" % hours


main(test, needs_old=True)
