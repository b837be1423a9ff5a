#!/usr/bin/env python3
"""`remove` accepts a node that runs and serves, once it has not reached the coordinators for 15 s. CONTROL=1 leaves out the cut."""
import threading
from rig import *
CONTROL = CONTROL or os.environ.get("CONTROL") == "1"


def test(rig):
    c = rig.cluster(coordinators=1).start(3)
    door, links, cut = socket.create_server(("127.0.0.1", PORT + 50)), [], []

    def pump(a, b):
        try:
            while (data := a.recv(65536)) and not cut:
                b.sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            a = door.accept()[0]
            links.append(a)
            if not cut:
                b = socket.create_connection(("127.0.0.1", PORT + 20))
                links.append(b)
                for pair in ((a, b), (b, a)):
                    threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    c.ensemble = "127.0.0.1:%d" % (PORT + 50)
    c.node(4)
    c.settle([1, 2, 3, 4])
    time.sleep(6)
    if not CONTROL:
        cut.append(True)
    time.sleep(22)
    listed = lambda: [x for x in c.view(1)["nodes"] if x["name"] == "h4"]
    say("before:", listed())
    code, out = tessera("remove", "h4", "--to", c.to(1))
    say("remove:", code, out)
    token = write(c.http(1), [{"put": {"id": "a"}}])["token"]
    read = call(c.http(4), "GET", "/v1/listings/a?wait_ms=3000&token=" + token)[0]
    ready = call(c.http(4), "GET", "/health/ready")[0]
    time.sleep(3)
    say("after:", listed())
    return code == 0 and read == 200, "remove exited with %d; h4 answers a new write with %d, and /health/ready with %d" % (code, read, ready)


main(test)
