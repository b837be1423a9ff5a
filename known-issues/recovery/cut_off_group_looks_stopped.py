#!/usr/bin/env python3
"""The primary and a standby are cut off together from the other two nodes and the coordinator, and go on working. The cut refuses
connections, as a firewall's REJECT does, so they look like stopped processes. `recover` is run on the other side, and the cut ends.
--control: the cut drops packets.
"""
from rig import *

NEAR, FAR = "10.99.0.1", "10.99.0.2"


def ip(words, inside=()):
    if subprocess.call([*inside, "ip", *words.split()]):
        raise CannotRun("ip " + words)


def test(rig):
    holder = subprocess.Popen(["unshare", "--net", "sleep", "1200"])
    rig.procs.append(holder)
    until(lambda: os.readlink("/proc/%d/ns/net" % holder.pid) != os.readlink("/proc/self/ns/net"), 10, "a second network")
    far = ["nsenter", "--net", "--target", str(holder.pid)]
    ip("link add name near type veth peer name far netns %d" % holder.pid)
    for link, address, inside in [("near", NEAR, ()), ("far", FAR, far)]:
        ip("address add %s/24 dev %s" % (address, link), inside)
        ip("link set %s up" % link, inside)
    ip("link set lo up", far)

    c = rig.cluster(coordinators=1)
    c.ensemble = c.ensemble.replace("127.0.0.1", NEAR)
    c.spawn("c1", ["coordinator", "--id", 1, "--ensemble", c.ensemble, "--data", c.path("c1"), "--new", "--insecure"])
    c.init("--insecure")

    def node(n, address, inside=()):
        words = [*inside, NEW, "node", "--name", "h%d" % n, "--data", c.path("h%d" % n), "--coordinators", c.ensemble, "--insecure", "--advertise", address,
                 "--http", "0.0.0.0:%d" % c.http(n), "--peer", "0.0.0.0:%d" % c.http(10 + n), "--index-memory", "256MiB"]
        c.spawn("h%d" % n, words[1:], release=words[0])

    def put_far(listing):
        code = "from rig import *; write(%d, [{'put': {'id': '%s', 'title': 'kettle'}}])" % (c.http(1), listing)
        return subprocess.call([*far, sys.executable, "-c", code], cwd=os.path.dirname(os.path.abspath(__file__)), stderr=subprocess.DEVNULL) == 0

    node(1, FAR, far)
    node(2, FAR, far)
    until(lambda: put_far("before"), 120, "a first write")
    node(3, NEAR)
    node(4, NEAR)
    until(lambda: c.status(4).get("serving") and c.view(3).get("can_fail_over"), 120, "four nodes to serve")
    if c.primary(3) > 2:
        raise CannotRun("the primary has moved")

    ip("link set far down", far)
    if not CONTROL:
        ip("address add %s/32 dev lo" % FAR)
    time.sleep(25)
    code, out = tessera("recover", "--to", c.to(3), "--accept-data-loss")
    say(out)
    if not put_far("during"):
        return False, "the group that is cut off takes no write"
    if not CONTROL:
        ip("address del %s/32 dev lo" % FAR)
    ip("link set far up", far)
    until(lambda: c.view(3).get("can_fail_over") and not c.view(3).get("missing"), 120, "the cluster to be whole")
    have = until(lambda: export(c.http(3)), 30, "an export")[1]
    return "during" not in have, "recover %s, and the write that the old primary acknowledged afterwards is %s" % (
        "was refused" if code else "succeeded", "kept" if "during" in have else "gone")


main(test)
