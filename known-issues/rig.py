"""A cluster of real processes, and a small HTTP client. Standard library only.

`run` gives each case its namespaces and a temporary directory. TESSERA is the launcher, and PORT the first port.
"""
import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback

TESSERA = os.environ["TESSERA"]
PORT = int(os.environ["PORT"])
CONTROL = "--control" in sys.argv
now = time.monotonic


class CannotRun(Exception):
    pass


def until(condition, what, seconds=90):
    """Gives the condition's first true value."""
    end = now() + seconds
    while not (value := condition()):
        if now() > end:
            raise CannotRun(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return value


def tessera(*arguments):
    return subprocess.check_output([TESSERA, *arguments], text=True).strip()


def request(connection, method, path, body=None, headers=None):
    """Gives (status, parsed body). The status is 0 if there was no answer."""
    try:
        connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers or {})
        response = connection.getresponse()
        return response.status, json.load(response)
    except (OSError, http.client.HTTPException) as error:
        return 0, {"detail": repr(error)}
    finally:
        connection.close()


class Server:
    def __init__(self, cluster, name, java, arguments):
        self.data = os.path.join(cluster.directory, name)
        self.command = [TESSERA, *arguments, "--data", os.path.join(self.data, "data"), *cluster.security]
        self.environment = os.environ | {"TESSERA_JAVA_OPTS": java}
        self.group = 61000 + len(cluster.servers)  # By which a cut tells its packets.
        self.process = None
        os.mkdir(self.data)
        cluster.servers.append(self)

    def start(self):
        self.process = subprocess.Popen(self.command, env=self.environment, group=self.group)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()


class Node(Server):
    def __init__(self, cluster, number):
        self.cluster, self.name = cluster, f"n{number}"
        self.http, self.peer = PORT + 10 + 2 * number, PORT + 11 + 2 * number
        super().__init__(cluster, self.name, "-Xmx1g -XX:ActiveProcessorCount=2", [
            "node", "--name", self.name, "--coordinators", cluster.ensemble, "--index-memory", "2GiB",
            "--http", f"127.0.0.1:{self.http}", "--peer", f"127.0.0.1:{self.peer}"])

    def connect(self, timeout=15):
        if self.cluster.trust:
            return http.client.HTTPSConnection("127.0.0.1", self.http, timeout=timeout, context=self.cluster.trust)
        return http.client.HTTPConnection("127.0.0.1", self.http, timeout=timeout)

    def ask(self, method, path, body=None, timeout=15):
        return request(self.connect(timeout), method, path, body, self.cluster.headers)

    def status(self):
        return self.ask("GET", "/v1/status", timeout=3)[1]

    def write(self, operations, timeout=60):
        return self.ask("POST", "/v1/writes", "\n".join(map(json.dumps, operations)), timeout)

    def save(self, operations):
        """Gives the batch's seq."""
        return until(lambda: self.write(operations)[1].get("seq"), "a write")


class Cluster:
    def __init__(self):
        self.directory, self.ensemble = tempfile.mkdtemp(), f"127.0.0.1:{PORT}"
        self.servers, self.nodes = [], []
        self.security, self.trust, self.headers = [], None, {}

    def secure(self):
        """Call it before any node is added. Gives the search key."""
        secrets = os.path.join(self.directory, "secrets")
        tessera("secrets", "create", secrets)
        self.security = ["--secrets", secrets]
        self.trust = ssl.create_default_context(cadata=tessera("secrets", "ca", secrets))
        self.headers = {"Authorization": "Bearer " + tessera("secrets", "key", secrets, "admin")}
        return tessera("secrets", "key", secrets, "search")

    def add_nodes(self, count):
        self.nodes = [Node(self, number) for number in range(count)]
        return self.nodes

    def launch(self, *limits):
        Server(self, "coordinator", "-Xmx128m", ["coordinator", "--id", "1", "--ensemble", self.ensemble, "--new"]).start()
        tessera("init", "--coordinators", self.ensemble, *self.security, *limits)
        for node in self.nodes:
            node.start()

    def start(self, *limits):
        self.launch(*limits)
        self.await_health()

    def await_health(self):
        until(lambda: all(node.status().get("serving") for node in self.nodes)
              and len(self.with_role("standby")) >= 2
              and self.nodes[0].ask("GET", "/v1/cluster")[1].get("can_fail_over"), "a healthy cluster", 240)

    def with_role(self, role):
        return [node for node in self.nodes if node.status().get("role") == role]

    def make_primary(self, node):
        until(lambda: node in self.with_role("primary")
              or node.ask("POST", "/v1/cluster/handover", {"successor": node.name})[0] == 200, "a handover")
        self.await_health()

    def cut_off(self, node):
        """Parts a node from the other servers. Clients still reach it."""
        rules = [f"meta skgid {node.group} tcp dport {PORT}"]
        for other in self.nodes:
            if other is not node:
                rules += [f"meta skgid {a.group} tcp dport {b.peer}" for a, b in ((node, other), (other, node))]
        subprocess.check_call(["nft", "; ".join([
            "add table ip rig", "add chain ip rig out { type filter hook output priority 0; }",
            *(f"add rule ip rig out {rule} drop" for rule in rules)])])


def run(test):
    """Runs test(cluster), which gives (whether the bug showed, a summary). Exits with 1 if it did, and 2 if it could not run."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        showed, summary = test(cluster)
        status = int(showed)
    except Exception as error:
        traceback.print_exc()
        status, summary = 2, repr(error)
    finally:
        for server in cluster.servers:
            server.kill()
    print(summary)
    sys.exit(status)
