"""A cluster's processes, and the faults that can befall them."""
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time

from .case import PORT, CannotTell
from .programs import ENV, JAVA, STARTED, TESSERA, must


class Servers:
    """Nodes have any names; the coordinators are z1, z2 and so on. Each cluster has 100 ports."""

    def __init__(self, port=PORT):
        self.dir, self.port, self.program, self.index_memory = tempfile.mkdtemp(), port, TESSERA, "128MiB"
        self.procs, self.slots, self.options, self.zs, self.secure = {}, {}, {}, [], []
        # A case may replace these, each of which takes a server's name.
        self.host, self.env, self.java = lambda name: "127.0.0.1", lambda name: {}, lambda name: JAVA

    def path(self, name):
        return os.path.join(self.dir, name)

    def slot(self, name):
        if name not in self.slots:
            self.slots[name] = max(self.slots.values(), default=-1) + 1
        return self.slots[name]

    def http(self, name):
        return self.port + self.slot(name)

    def to(self, name):
        return "127.0.0.1:%d" % self.http(name)

    def peer_ports(self, name):
        if name in self.zs:
            return [self.port + 80 + 3 * self.zs.index(name) + i for i in range(3)]
        return [self.port + 40 + self.slot(name)]

    def gid(self, name):
        return 40000 + self.peer_ports(name)[0] - PORT

    def run(self, name, command, env=None):
        environment = ENV | self.env(name) | (env or {})
        with open(self.path(name + ".log"), "a") as log:
            self.procs[name] = subprocess.Popen(list(map(str, command)), env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=self.gid(name))
        STARTED.append(self.procs[name])
        return self.procs[name]

    def spawn(self, name, args, env=None):
        return self.run(name, [self.program, *args], env)

    def coordinator(self, name, new=False):
        self.spawn(name, ["coordinator", "--id", name[1:], "--ensemble", self.ensemble, "--data", self.path(name), *self.secure] + ["--new"] * new)

    def coordinators(self, count=1):
        self.zs = ["z%d" % (i + 1) for i in range(count)]
        self.ensemble = ",".join("%s:%d" % (self.host(z), self.peer_ports(z)[0]) for z in self.zs)
        for z in self.zs:
            self.coordinator(z, new=True)

    def create(self, *options, coordinators=1):
        self.coordinators(coordinators)
        said = must("init", "--coordinators", self.ensemble, "--timeout", "90s", *options, *self.secure, program=self.program)
        self.id = int(re.search(r"\d{6,}", said).group())

    def node(self, name, *options, env=None, coordinators=None):
        """Without options it starts with those that it had."""
        self.options[name] = options or self.options.get(name, ())
        self.spawn(name, ["node", "--name", name, "--data", self.path(name), "--coordinators", coordinators or self.ensemble,
                          "--http", "%s:%d" % (self.host(name), self.http(name)), "--peer", "%s:%d" % (self.host(name), self.peer_ports(name)[0]),
                          "--index-memory", self.index_memory, *self.secure, *self.options[name]], {"TESSERA_JAVA_OPTS": self.java(name)} | (env or {}))

    def send(self, how, *names):
        for name in names:
            self.procs[name].send_signal(how)

    def stop(self, *names, how=signal.SIGTERM):
        self.send(how, *names)
        for name in names:
            self.procs[name].wait(60)

    def kill(self, *names):
        self.stop(*names, how=signal.SIGKILL)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.path(name))

    def image(self, *names):
        """Copies the directories while their nodes stand still, as a snapshot of a volume would."""
        for name in names:
            self.send(signal.SIGSTOP, name)
            time.sleep(0.05)
            shutil.copytree(self.path(name), self.path(name + ".image"))
            self.send(signal.SIGCONT, name)

    def put_back(self, *names):
        self.wipe(*names)
        for name in names:
            os.rename(self.path(name + ".image"), self.path(name))

    def log(self, name):
        with open(self.path(name + ".log")) as f:
            return f.read()

    def small_disk(self, name, size):
        os.makedirs(self.path(name))
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=%s" % size, "tmpfs", self.path(name)])

    def preload(self, source):
        """Compiles C into a library for LD_PRELOAD, by which a disk fault is made."""
        library = self.path("fault.so")
        if subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"], input=source, text=True).returncode:
            raise CannotTell("no C compiler")
        return library

    def cut(self, side, other, one_way=False):
        """Drops the packets of every connection between the two sides, or only of those that `side` opens.

        Each process has its own group id, by which its packets are known."""
        self.drop(*("meta skgid { %s } tcp dport { %s }" % (",".join(str(self.gid(n)) for n in one), ",".join(str(p) for n in two for p in self.peer_ports(n)))
                    for one, two in [(side, other)] + [(other, side)] * (not one_way)))

    def drop(self, *matches):
        rules = ["add table inet rig", "add chain inet rig out { type filter hook output priority -150; }"]
        subprocess.run(["nft", "; ".join(rules + ["add rule inet rig out %s drop" % match for match in matches])], check=True)

    def heal(self):
        subprocess.run(["nft", "add table inet rig; delete table inet rig"], check=True)
