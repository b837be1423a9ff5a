"""A cluster as its clients and its operator see it."""
import http.client
import json
import os
import signal
import ssl
import sys
import time
import traceback

from .case import CannotTell, say, until
from .programs import FLAGS, STARTED, must, tessera
from .requests import exchange
from .servers import Servers


class Cluster(Servers):
    tls = admin = None

    def make_secrets(self):
        self.secrets = self.path("secrets")
        must("secrets", "create", self.secrets)
        self.tls = ssl.create_default_context(cadata=must("secrets", "ca", self.secrets))
        self.admin, self.secure = self.key("admin"), ["--secrets", self.secrets]

    def key(self, name):
        return must("secrets", "key", self.secrets, name)

    def add_key(self, name, *limits, role="search"):
        must("secrets", "add", self.secrets, name, "--role", role, *limits)
        return self.key(name)

    def connect(self, name, timeout=30):
        if self.tls:
            return http.client.HTTPSConnection("localhost", self.http(name), timeout=timeout, context=self.tls)
        return http.client.HTTPConnection("127.0.0.1", self.http(name), timeout=timeout)

    def call(self, name, method, path, body=None, headers=None, timeout=15, key=None, conn=None, raw=False):
        bearer = {"Authorization": "Bearer " + (key or self.admin)} if self.admin else {}
        own = conn or self.connect(name, timeout)
        try:
            return exchange(own, method, path, body, bearer | (headers or {}), raw)
        finally:
            if not conn:
                own.close()

    def get(self, name, path):
        status, reply = self.call(name, "GET", path, timeout=6)
        return reply if status == 200 else {}

    def view(self, name):
        return self.get(name, "/v1/cluster")

    def status(self, name):
        return self.get(name, "/v1/status")

    def settle(self, names, seconds=120, fail_over=False, required=True):
        names = list(names)
        return until(lambda: all(self.status(n).get("serving") for n in names) and (not fail_over or self.view(names[0]).get("can_fail_over")),
                     seconds, "%s to serve" % names if required else None)

    def roles(self, names):
        return {n: self.status(n).get("role") for n in names}

    def role(self, role):
        return [n for n in self.names if self.status(n).get("role") == role]

    def ended(self):
        """The nodes that have ended by themselves, with the reason."""
        return {n: "OutOfMemoryError" if "OutOfMemoryError" in self.log(n) else "status %s" % self.procs[n].poll()
                for n in self.names if self.procs[n].poll() is not None}

    def up(self, partitions, *options, size=2, heap="512m", flags=FLAGS, index_memory="128MiB"):
        """Starts `size` nodes in each group: p0, p1 in the primary's, and a0, a1, b0, b1 in partitions 0 and 1. Gives the names."""
        self.java, self.index_memory = lambda name: "-Xmx%s %s" % (heap, flags), index_memory
        self.create(*(["--partitions", partitions] if partitions > 1 else []), *options)
        letters = {"primary": "p"} | dict(enumerate("abcdefgh"[:partitions] if partitions > 1 else ""))
        self.groups = {group: [letter + str(i) for i in range(size)] for group, letter in letters.items()}
        self.names = [name for names in self.groups.values() for name in names]
        for group, names in self.groups.items():
            for name in names:
                self.node(name, *(["--partition", group] if partitions > 1 else []))
        self.settle(self.names, fail_over=size > 2)
        self.write("p0", [{"delete": {"id": "none%d" % i}} for i in range(20)])
        return self.names

    def member(self, name):
        self.node(name, "--partition", {"p": "primary", "a": 0, "b": 1}[name[0]], "--zone", "z" + name[1])

    def partitioned(self, rows, *options, coordinators=1):
        """Two partitions, a0.. and b0.., and the primary's group, p0.. Gives all the names."""
        self.create("--partitions", 2, *options, coordinators=coordinators)
        names = [g + str(i) for g in "pab" for i in range(rows)]
        for n in names:
            self.member(n)
        self.settle(names, fail_over=rows > 2)
        return names

    def plain(self, count, *options, coordinators=1):
        """A cluster without partitions. Gives the names, the primary's first and then the standbys'."""
        self.create(*options, coordinators=coordinators)
        names = ["n%d" % i for i in range(count)]
        for n in names:
            self.node(n)
        self.settle(names, fail_over=count > 2)
        until(lambda: list(self.roles(names).values()).count("standby") == min(3, count - 1), 30, "the standbys")
        roles = self.roles(names)
        return sorted(names, key=lambda n: ["primary", "standby", "replica"].index(roles[n]))

    def leader(self, group):
        return next((n for n in self.groups[group] if self.status(n).get("role") in ("primary", "builder")), None)

    def read(self, name, query=""):
        return self.call(name, "GET", "/v1/search?q=kettle&limit=1" + query, timeout=6)[0]

    def try_write(self, name, ops, key=None, timeout=15):
        return self.call(name, "POST", "/v1/writes", "\n".join(map(json.dumps, ops)), {"Idempotency-Key": key or os.urandom(9).hex()}, timeout)

    def write(self, name, ops, patience=40, required=True):
        """Sends a batch until it is acknowledged, under one key."""
        key, end = os.urandom(9).hex(), time.time() + patience
        while time.time() < end:
            status, self.last_reply = self.try_write(name, ops, key)
            if status == 200:
                return self.last_reply
            time.sleep(0.2)
        if required:
            raise CannotTell("write refused: %s" % self.last_reply)

    def ids(self, name, query="fresh=true"):
        """(status, the ids of up to 1,000 kettles or else the error's code)."""
        status, reply = self.call(name, "GET", "/v1/search?q=kettle&limit=1000&" + query, timeout=8)
        return status, sorted(hit["id"] for hit in reply["hits"]) if status == 200 else reply.get("code")

    def fresh_ids(self, name):
        return until(lambda: (got := self.ids(name))[0] == 200 and got, 40, "a fresh read at " + name)[1]

    def try_put(self, name):
        """Gives "ok", or the code of the refusal."""
        status, reply = self.try_write(name, [{"put": {"id": os.urandom(9).hex(), "title": "kettle"}}])
        return "ok" if status == 200 else reply.get("code", str(status))

    def search(self, name, **members):
        return self.call(name, "POST", "/v1/search", {"fresh": True, "wait_ms": 3000} | members, timeout=30)

    def export(self, name, patience=20, **terms):
        """(its first line, its other lines but for plain cursors)."""
        end = time.time() + patience
        while True:
            status, text = self.call(name, "POST", "/v1/export", dict(wait_ms=5000, **terms), timeout=60, raw=True)
            lines = [json.loads(x) for x in text.splitlines()] if status == 200 else []
            if lines and lines[-1].get("done"):
                return lines[0], [x.get("early", x) for x in lines[1:-1] if set(x) != {"cursor"}]
            if time.time() > end or status in (400, 410):
                raise CannotTell("export: %s %s" % (status, str(text)[-300:]))
            time.sleep(0.3)


def main(test):
    """`test(cluster)` gives (whether the bug shows, a summary). Exits with 1 if it shows, and with 2 if that cannot be told."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shows, summary = test(Cluster())
        status = int(bool(shows))
    except Exception as error:
        traceback.print_exc()
        status, summary = 2, repr(error)
    finally:
        for process in STARTED:
            process.kill()
        for process in STARTED:
            process.wait()
    print(summary.replace("\n", " "), flush=True)
    sys.exit(status)
