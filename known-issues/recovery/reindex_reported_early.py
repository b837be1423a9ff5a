#!/usr/bin/env python3
"""`reindex` must return only once its schema is in force. A field is changed and changed back, the second time through a replica on a slow link.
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
    rate[0] = None if CONTROL else 200_000
    def reindex(places, port):
        with open(rig.path("s.json"), "w") as f: json.dump({"fields": {"price": {"type": "decimal", "places": places}}}, f)
        out = must("reindex", "--schema", rig.path("s.json"), "--to", "127.0.0.1:%d" % port); say(places, out)
        return int(re.search(r"from snapshot (\d+)", out).group(1))
    first = reindex(3, P)
    second = reindex(2, c.http(4))
    now = call(P, "GET", "/v1/config?fresh=true")[1]
    places = now["schema"]["fields"]["price"]["places"]
    return second <= first or places != 2, "3 places came in snapshot %d; the change back was reported as done from snapshot %d, and the primary then had %d places" % (first, second, places)
main(test)
