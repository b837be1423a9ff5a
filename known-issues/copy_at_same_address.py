"""A copy of a standby's disk runs under that standby's advertised address, while the whole group works on behind a cut. `recover` counts the copy as a fenced member.

The copy's side reaches it at that address, as when a host name or a floating address has been moved. --control: the copy advertises an address of its own.
"""
import os
import subprocess
import time

from rig import CONTROL, main, puts, say, until


def test(c):
    old = c.plain(3)
    primary, standby = old[0], old[1]
    c.write(primary, puts("early", 1))
    c.image(standby)
    os.rename(c.path(standby + ".image"), c.path("copy"))
    c.cut([primary, old[2]], ["copy", "fresh"] + c.zs)
    c.cut([standby], ["copy", "fresh"] + c.zs, one_way=not CONTROL)
    listed, own = c.peer_ports(standby)[0], c.peer_ports("copy")[0]
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="""
            add chain inet rig moved { type nat hook output priority -100; }
            add rule inet rig moved meta skgid { %d, %d } tcp dport %d redirect to :%d
            """ % (c.gid("copy"), c.gid("fresh"), listed, own))
    c.spawn("copy", ["node", "--name", standby, "--data", c.path("copy"), "--coordinators", c.ensemble, "--http", c.to("copy"), "--index-memory", "128MiB",
                     "--peer", "127.0.0.1:%d" % own, "--advertise-peer", "127.0.0.1:%d" % (own if CONTROL else listed)])
    c.node("fresh")
    until(lambda: c.view("copy") and c.view("fresh"), 60, "the new nodes")
    time.sleep(12)
    code, out = c.recover("copy", "--give-up", "%s,%s" % (primary, old[2]))
    if code:
        return False, "recover is refused: " + out[:200]
    both = 0
    for i in range(9):
        sent = [c.try_write(n, puts("%s%d-" % (side, i), 1))[0] for n, side in ((primary, "old"), ("copy", "new"))]
        both = both + 1 if sent == [200, 200] else 0
        time.sleep(5)
    say("fresh at the old primary", c.ids(primary), "and at the copy", c.ids("copy"))
    return both > 2, "two primaries of one cluster id acknowledged writes %d times in turn, until 40 s after the recovery had ended" % both


main(test)
