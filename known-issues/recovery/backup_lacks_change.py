#!/usr/bin/env python3
"""A backup that begins after `set` has returned must have the new limits. The replica that gives it is on a slow link, and waits for a merge's file.
--control leaves the link fast."""
from rig import *
import socket

def test(rig):
    rate = [None]
    server = socket.create_server(("127.0.0.1", PORT + 40))
    def pump(a, b, slow):
        try:
            while data := a.recv(16384):
                b.sendall(data)
                if slow and rate[0]: time.sleep(len(data) / rate[0])
        except OSError: pass
        a.close(); b.close()
    def accept():
        while True:
            a = server.accept()[0]
            try: b = socket.create_connection(("127.0.0.1", PORT + 14))
            except OSError: a.close(); continue
            for x in ((a, b, True), (b, a, False)): threading.Thread(target=pump, args=x, daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    c = rig.cluster(coordinators=1).start(3)
    c.node(4, more=["--advertise-peer", "127.0.0.1:%d" % (PORT + 40)]); c.settle([1, 2, 3, 4])
    P = c.http(c.primary(1))
    for i in range(0, 30000, 3000): write(P, list(listings(i, 3000)))
    time.sleep(5)
    until(lambda: c.status(4).get("listings") == 30000, 60, "h4")
    rate[0] = None if CONTROL else 50_000
    merges = call(P, "GET", "/v1/status")[1]["merges"]
    write(P, [{"delete_where": {"popularity": {"lt": 500}}}])
    until(lambda: call(P, "GET", "/v1/status")[1]["merges"] > merges, 120, "a merge")
    say(must("set", "--keep-deletes", "72h", "--to", c.to(4)))
    time.sleep(8)
    say("h4 has lag_ms", c.status(4)["lag_ms"])
    say(must("backup", "take", "--to", c.to(4), "--dir", rig.path("backups")))
    c.kill_all()
    r = rig.cluster("r", 60, 1)
    r.coordinators(True)
    must("restore", "--from", rig.path("backups"), "--name", "h1", "--data", r.path("h1"), "--coordinators", r.ensemble)
    r.node(1); r.node(2); r.settle([1, 2])
    hours = call(r.http(1), "GET", "/v1/config")[1]["limits"]["keep_deletes_ms"] / 3600000
    return hours != 72, "the backup began 8 s after --keep-deletes was set to 72h, and restores with %gh" % hours
main(test)
