"""A group loses power while its request to list a further standby is on its way. `recover` goes on through that standby.
The record is then lost, and so is the first block of the old primary's identity. The control spares that block.
"""
import contextlib
import re
import socket
import threading
import time

from rig import CONTROL, PORT, CannotTell, main, must, puts, tessera, until


def relay(c, old, state):
    """Passes the old group's connections to the coordinator, and cuts its power at the request that lists n3."""
    server = socket.create_server(("127.0.0.1", PORT + 99))

    def pump(source, sink, up):
        try:
            while data := source.recv(65536):
                if up and state["armed"] and re.search(rb"standbys.*name.n3", data, re.S):
                    state["armed"] = False
                    c.kill(*old)
                    sink.sendall(data)
                    time.sleep(1)
                    state["off"] = True
                    break
                sink.sendall(data)
        except OSError:
            pass
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", c.peer_ports("z1")[0]))
        except OSError:
            near.close()
            continue
        for args in ((near, far, True), (far, near, False)):
            threading.Thread(target=pump, args=args, daemon=True).start()


def test(c):
    c.create()
    old, state = ["n0", "n1", "n2"], {"armed": False, "off": False}
    threading.Thread(target=relay, args=(c, old, state), daemon=True).start()
    for n in old:
        c.node(n, coordinators="127.0.0.1:%d" % (PORT + 99))
    c.settle(old, fail_over=True)
    c.write("n0", puts("early", 1))
    primary = next(n for n in old if c.status(n)["role"] == "primary")
    state["armed"] = True
    c.node("n3")
    until(lambda: state["off"], 60, "the listing of n3")
    c.node("n4")
    until(lambda: c.view("n4"), 60, "n4")
    if not c.settle(["n3", "n4"], 10, required=False) and tessera("recover", "--to", c.to("n3"), "--accept-data-loss", "--give-up", ",".join(old))[0]:
        raise CannotTell("recover was refused")
    saved = c.write("n3", puts("saved", 1))
    c.kill("n3", "n4")
    c.kill("z1")
    c.wipe("z1")
    c.coordinator("z1", new=True)
    must("init", "--coordinators", c.ensemble, "--timeout", "90s", "--cluster-id", c.id)
    if not CONTROL:
        with open(c.path(primary) + "/identity", "r+b") as identity:
            identity.write(bytes(4096))
    for n in old:
        c.node(n)
    if not c.settle(old, 40, required=False):
        return False, "the old group waits for %s" % c.view("n0").get("waiting_for")
    c.write("n0", puts("other", 1))
    seen = c.fresh_ids("n0")
    return "saved0" not in seen, "with no recover, the old group took writes again, and a fresh read gives %s without the acknowledged saved0" % seen


main(test)
