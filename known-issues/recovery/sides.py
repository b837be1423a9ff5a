"""A cluster on two networks with one link between them. The coordinator and the commands are on the near side."""
from rig import *

NEAR, FAR = "10.99.0.1", "10.99.0.2"


def ip(words, inside=()):
    if subprocess.call([*inside, "ip", *words.split()]):
        raise CannotRun("ip " + words)


class Sides:
    def __init__(self, rig):
        holder = subprocess.Popen(["unshare", "--net", "sleep", "1200"])
        rig.procs.append(holder)
        until(lambda: os.readlink("/proc/%d/ns/net" % holder.pid) != os.readlink("/proc/self/ns/net"), 10, "a second network")
        self.far = ["nsenter", "--net", "--target", str(holder.pid)]
        ip("link add name near type veth peer name far netns %d" % holder.pid)
        for link, address, inside in [("near", NEAR, ()), ("far", FAR, self.far)]:
            ip("address add %s/24 dev %s" % (address, link), inside)
            ip("link set %s up" % link, inside)
        ip("link set lo up", self.far)
        self.cluster = rig.cluster(coordinators=1)
        self.cluster.ensemble = self.cluster.ensemble.replace("127.0.0.1", NEAR)

    def new_coordinator(self, *init):
        """Returns the cluster's id."""
        c = self.cluster
        c.spawn("c1", ["coordinator", "--id", 1, "--ensemble", c.ensemble, "--data", c.path("c1"), "--new", "--insecure"])
        return c.init("--insecure", *init)

    def nodes(self, address, *numbers):
        c = self.cluster
        for n in numbers:
            words = [*(self.far if address == FAR else ()), NEW, "node", "--name", "h%d" % n, "--data", c.path("h%d" % n), "--coordinators", c.ensemble,
                     "--insecure", "--advertise", address, "--http", "0.0.0.0:%d" % c.http(n), "--peer", "0.0.0.0:%d" % c.http(10 + n), "--index-memory", "256MiB"]
            c.spawn("h%d" % n, words[1:], release=words[0])

    def put_far(self, n, listing):
        """Whether the far node acknowledges it to a client on its own side."""
        code = "from rig import *; write(%d, [{'put': {'id': '%s', 'title': 'kettle'}}])" % (self.cluster.http(n), listing)
        return subprocess.call([*self.far, sys.executable, "-c", code], cwd=os.path.dirname(os.path.abspath(__file__)), stderr=subprocess.DEVNULL) == 0

    def cut(self, refusing=False):
        self.refusing = refusing
        ip("link set far down", self.far)
        if refusing:
            ip("address add %s/32 dev lo" % FAR)

    def heal(self):
        if self.refusing:
            ip("address del %s/32 dev lo" % FAR)
        ip("link set far up", self.far)

    def recover_and_write(self, near, far, whole):
        """Recovers on one side of the cut, writes on the other, and ends the cut. Returns the verdict once `whole` holds of the cluster's view."""
        c = self.cluster
        code, out = tessera("recover", "--to", c.to(near), "--accept-data-loss")
        say(out)
        if not self.put_far(far, "during"):
            return False, "the group that is cut off takes no write"
        self.heal()
        until(lambda: whole(c.view(near)), 120, "the cluster to be whole")
        have = until(lambda: export(c.http(near)), 30, "an export")[1]
        return "during" not in have, "recover %s, and the write that the old primary acknowledged afterwards is %s" % (
            "was refused" if code else "succeeded", "kept" if "during" in have else "gone")
