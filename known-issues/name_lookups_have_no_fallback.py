"""A cluster that goes by host names, as in docs/deployment.md, with two name servers. No address ever changes.

    (default)   both answer with a failure for a while
    --first     the first falls silent, and the second answers everything
    --control   neither fails

Then it writes through a standby, and kills the primary if the cluster says that it can fail over.
"""
import collections
import socket
import struct
import subprocess
import sys
import threading
import time

from rig import CONTROL, CannotTell, main, say, until

FIRST = "--first" in sys.argv
SERVERS = ["127.0.0.53", "127.0.0.54"]
state = dict.fromkeys(SERVERS, "up")


def serve(sock, address):
    while True:
        query, asker = sock.recvfrom(512)
        if state[address] == "silent":
            continue
        end = query.index(0, 12) + 5
        is_found = state[address] == "up" and query[end - 4:end - 2] == b"\0\1"
        flags = 0x8180 if state[address] == "up" else 0x8182
        answer = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 3600, 4) + socket.inet_aton("127.0.0.1")
        sock.sendto(query[:2] + struct.pack(">HHHHH", flags, 1, is_found, 0, 0) + query[12:end] + answer * is_found, asker)


def test(c):
    for address in SERVERS:
        sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sock.bind((address, 53))
        threading.Thread(target=serve, args=(sock, address), daemon=True).start()
    with open(c.path("resolv.conf"), "w") as f:
        f.write("".join("nameserver %s\n" % address for address in SERVERS))
    if subprocess.run(["mount", "--bind", c.path("resolv.conf"), "/etc/resolv.conf"]).returncode:
        raise CannotTell("cannot give this script a resolv.conf of its own")
    c.host = lambda name: name + ".shop.test"
    primary, *others = c.plain(3, coordinators=3)
    for name in [primary, *others]:
        until(lambda: c.try_put(name) == "ok", 30, "a write")
    if not CONTROL:
        state.update({SERVERS[0]: "silent"} if FIRST else dict.fromkeys(SERVERS, "failing"))
    say("name servers:", state)
    time.sleep(8)

    outcomes, end = collections.Counter(), time.time() + 30
    while time.time() < end and outcomes["ok"] < 3:
        outcomes[c.try_put(others[0])] += 1
    ready = c.call(others[0], "GET", "/health/ready")[0]
    view = c.get(primary, "/v1/cluster")
    say("writes through a standby:", dict(+outcomes), "ready:", ready, "through the primary:", c.try_put(primary))
    say("can_fail_over:", view.get("can_fail_over"), "trouble:", [n.get("trouble") for n in view.get("nodes", [])], view.get("coordinators"))
    faults = ["no write through a ready standby got in for 30 s: %s" % dict(+outcomes)] * (ready == 200 and not outcomes["ok"])
    if c.get(primary, "/v1/status").get("role") != "primary":
        raise CannotTell("the primary changed by itself")

    c.kill(primary)
    began = time.time()
    back = until(lambda: any(c.try_put(name) == "ok" for name in others), 75)
    took = time.time() - began
    say("after the primary's death:", "writes after %.0f s" % took if back else "no writes for 75 s",
        "reads:", [c.call(name, "GET", "/v1/search?q=kettle")[0] for name in others])
    if back and took > 15:
        faults.append("the takeover took %.0f s" % took)
    if not back:
        if FIRST or view.get("can_fail_over"):
            faults.append("no takeover in 75 s, with can_fail_over %s" % view.get("can_fail_over"))
        state.update(dict.fromkeys(SERVERS, "up"))
        began = time.time()
        until(lambda: any(c.try_put(name) == "ok" for name in others), 60, "writes once the name servers were back")
        say("writes %.0f s after the name servers were back" % (time.time() - began))
    return bool(faults), "; ".join(faults) or "writes went in, and the primary was replaced"


main(test)
