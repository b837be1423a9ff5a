#!/usr/bin/env python3
"""Starts a cluster on this machine, and records its clients through random faults, each of a kind that it should survive."""

import argparse
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

import gauges
import links

NO_RESTART = {"short pause", "long pause", "pause both standbys", "handover", "flip while running", "flip on all nodes but one",
              "cut off", "cut off one way", "cut off the primary and a standby"}


class Server:
    """A node or a coordinator, as cluster.json describes it."""

    def __init__(self, entry: dict, directory: Path, group: int | None, launchers: list[str]):
        """Each start is by one of the `launchers`, which are the `bin/tessera` of different releases."""
        self.group, self.launchers = group, launchers
        self.name, self.http = entry["name"], entry.get("http")
        self.command = entry["command"][entry["command"].index("tessera.cli.Main") + 1 :]
        self.data, self.old_data = Path(entry["data"]), directory / "old" / self.name
        self.log = (directory / "logs" / f"{self.name}.log").open("ab", buffering=0)
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen([random.choice(self.launchers), *self.command], stdout=self.log, stderr=self.log, group=self.group)

    def stop(self, how=signal.SIGKILL) -> None:
        self.process.send_signal(how)
        if (status := self.process.wait()) != (0 if how == signal.SIGTERM else -how):
            say(f"UNEXPECTED: {self.name} exited with {status}")

    def copy_disk(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.rmtree(self.old_data, ignore_errors=True)
        subprocess.check_call(["cp", "-a", self.data, self.old_data])
        self.process.send_signal(signal.SIGCONT)

    def flip_bits(self, pattern: str) -> None:
        paths = list(self.data.glob(pattern))
        for path in random.sample(paths, min(len(paths), random.choice([1, 3, 30]))):
            try:
                with path.open("r+b") as file:
                    if written := file.read().rstrip(b"\0"):
                        at = file.seek(random.randrange(len(written)))
                        file.write(bytes([written[at] ^ 1 << random.randrange(8)]))
                        self.log.write(f"FAULT: flipped a bit of byte {at} of {path.name}\n".encode())
            except FileNotFoundError:
                continue


def say(text: str) -> None:
    print(f"{time.monotonic():.3f} {time.strftime('%T')} {text}", flush=True)


class Cluster:
    def __init__(self, options: argparse.Namespace):
        def tessera(*arguments) -> str:
            return subprocess.check_output([options.previous or options.tessera, *map(str, arguments)], text=True).strip()

        directory = options.directory / "cluster"
        self.secrets = options.directory / "secrets"
        tessera("secrets", "create", self.secrets)
        self.tls = ssl.create_default_context(cadata=tessera("secrets", "ca", self.secrets))
        self.key = tessera("secrets", "key", self.secrets, "admin")
        # The servers are started again as this process's children, so that it sees how they end.
        tessera("cluster", "up", "--dir", directory, "--replicas", options.nodes - 1, "--base-port", options.base_port,
                "--secrets", self.secrets, *options.limits.split())
        tessera("cluster", "down", "--dir", directory)
        (directory / "old").mkdir()
        described = json.loads((directory / "cluster.json").read_text())
        for entry in described["nodes"][::2]:  # Given little, these search segments in their files, where a flipped bit is read.
            entry["command"][entry["command"].index("--index-memory") + 1] = options.index_memory
        self.links = links.Links(options.base_port, options.base_port + 2 * options.nodes + 8) if options.cuts else None
        launchers = [options.tessera, *filter(None, [options.previous])]
        self.coordinators = [Server(entry, directory, None, launchers) for entry in described["coordinators"]]
        # The first node stays on the previous release, which keeps the formats from rising.
        self.nodes = [Server(entry, directory, self.links and self.links.new_group(), launchers if n else launchers[-1:])
                      for n, entry in enumerate(described["nodes"])]

    def ask(self, node: Server, path: str, body: bytes | None = None) -> dict:
        request = urllib.request.Request(f"https://{node.http}{path}", body, {"Authorization": "Bearer " + self.key})
        try:
            with urllib.request.urlopen(request, timeout=5, context=self.tls) as response:
                return json.load(response)
        except OSError as failure:
            return {"failure": str(failure)}

    def await_health(self) -> list[Server]:
        """Returns the primary, the standbys, then the replicas."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            for server in self.nodes + self.coordinators:
                if server.process.poll() is not None:
                    restart([server])
            view = self.ask(random.choice(self.nodes), "/v1/cluster")
            statuses = {node: self.ask(node, "/v1/status") for node in self.nodes}
            if view.get("can_fail_over") and all(status.get("serving") for status in statuses.values()):
                return sorted(random.sample(self.nodes, len(self.nodes)), key=lambda node: "psr".index(statuses[node]["role"][0]))
            time.sleep(0.3)
        raise TimeoutError(f"the cluster did not recover: {view} {list(statuses.values())}")


def restart(servers: list[Server], meanwhile=lambda server: None) -> None:
    for server in servers:
        server.process.kill()
    for server in servers:
        server.stop()
        meanwhile(server)
    time.sleep(random.choice([0, 0, 2, 7]))
    for server in servers:
        server.start()


def pause(servers: list[Server], seconds: float) -> None:
    for how, wait in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
        for server in servers:
            server.process.send_signal(how)
        time.sleep(wait)


def old_disk(node: Server) -> None:
    node.copy_disk()
    time.sleep(random.choice([1, 4, 20]))
    restart([node], lambda _: (shutil.rmtree(node.data), node.old_data.rename(node.data)))


def drain(node: Server) -> None:
    node.stop(signal.SIGTERM)
    node.start()


def kill_in_takeover(primary: Server, standby: Server) -> None:
    primary.stop()
    time.sleep(random.uniform(0.25, 0.6))
    restart([standby, primary])


def cut_off(cluster: Cluster, nodes: list[Server], lost: str) -> None:
    cluster.links.cut(nodes, lost)
    time.sleep(random.choice([2, 8, 14]))
    cluster.links.mend()


def faults(cluster: Cluster, ranked: list[Server], node: Server) -> dict:
    cuts = {
        "cut off": lambda: cut_off(cluster, [node], "both"),
        "cut off one way": lambda: cut_off(cluster, [node], random.choice(["in", "out"])),
        "cut off the primary and a standby": lambda: cut_off(cluster, ranked[:2], "both"),
    }
    return (cuts if cluster.links else {}) | {
        "kill": lambda: restart([node]),
        "short pause": lambda: pause([node], random.uniform(0.5, 3)),
        "long pause": lambda: pause([node], random.choice([7, 22])),
        "empty disk": lambda: restart([node], lambda _: shutil.rmtree(node.data)),
        "old disk": lambda: old_disk(node),
        "flip while running": lambda: node.flip_bits(random.choice(["segment-*", "keys-*", "log-*"])),
        "flip while down": lambda: restart([node], lambda _: node.flip_bits(random.choice(["segment-*", "log-*", "[cik]*"]))),
        "flip, then kill the primary": lambda: (ranked[1].flip_bits("[slk]*-*"), restart(ranked[:1])),
        "flip on all nodes but one": lambda: [other.flip_bits("segment-*") for other in ranked if other is not node],
        "drain": lambda: drain(node),
        "handover": lambda: cluster.ask(node, "/v1/cluster/handover", b"{}"),
        "kill the primary and a standby": lambda: restart(ranked[:2]),
        "kill a standby in a takeover": lambda: kill_in_takeover(*ranked[:2]),
        "pause both standbys": lambda: pause(ranked[1:3], random.choice([2, 7])),
        "kill the coordinators": lambda: restart(cluster.coordinators),
        "kill everything": lambda: restart(ranked + cluster.coordinators),
    }


def run(cluster: Cluster, record: Path, seconds: int, calm: float, spared: str | None) -> None:
    while not (record / "loaded").exists():
        time.sleep(0.5)
    end, deck = time.monotonic() + seconds, []
    while time.monotonic() < end:
        ranked = cluster.await_health()
        say("healthy")
        time.sleep(random.uniform(0, calm))
        kinds = list(faults(cluster, ranked, ranked[0]))
        deck = deck or random.sample(kinds, len(kinds))
        kind = deck.pop()
        if ranked[0].name == spared and kind not in NO_RESTART:
            say(f"fault: handover; chosen {spared}, which is spared")
            cluster.ask(ranked[0], "/v1/cluster/handover", b"{}")
            ranked = cluster.await_health()
        ranked = [node for node in ranked if node.name != spared or kind in NO_RESTART]
        place = random.choice([0, 0, 1, len(ranked) - 1])
        say(f"fault: {kind}; chosen {ranked[place].name}, of {[node.name for node in ranked]}")
        faults(cluster, ranked, ranked[place])[kind]()
        time.sleep(1)
    cluster.await_health()


def finish_upgrade(cluster: Cluster, launcher: str) -> None:
    for node in cluster.nodes:
        node.launchers = [launcher]
        drain(node)
        cluster.await_health()
    for _ in range(180):
        view = cluster.ask(cluster.nodes[0], "/v1/cluster")
        if view["formats"] == view["nodes"][0]["reads"]["newest"]:
            return say(f"the formats are {view['formats']}")
        time.sleep(1)
    raise TimeoutError(f"the formats did not rise: {view}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to record.py.")
    parser.add_argument("directory", type=lambda path: Path(path).absolute(), help="a new directory")
    parser.add_argument("--tessera", required=True, help="the path of bin/tessera")
    parser.add_argument("--previous", help="that of the last release; the run then starts with as many seconds on a mix of the two")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--limits", default="--pin-lease 5s --max-pin-age 20s", help="short, so that snapshots expire under readers")
    parser.add_argument("--index-memory", default="8MiB", help="of every second node")
    parser.add_argument("--spare", help="a node that is never restarted, such as node-1")
    parser.add_argument("--calm", type=float, default=4, help="the most seconds from a recovery to the next fault")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--cuts", action="store_true", help="also cut nodes off; needs root, unshare, ip and nft")
    options, others = parser.parse_known_args()
    if options.cuts:
        links.enter_namespace()
    options.directory.mkdir(parents=True)
    os.environ.setdefault("TESSERA_JAVA_OPTS", "-Xmx768m")
    others += ["--either-release"] if options.previous else []
    record = options.directory / "record"
    cluster = Cluster(options)
    threading.Thread(target=gauges.watch, args=(cluster.nodes + cluster.coordinators, options.directory / "gauges.csv"), daemon=True).start()
    try:
        cluster.await_health()
        recorder = subprocess.Popen([sys.executable, Path(__file__).with_name("record.py"), record, "--tessera", options.tessera,
                                     "--secrets", cluster.secrets, "--nodes", ",".join(node.http for node in cluster.nodes), *others])
        try:
            if options.previous:
                run(cluster, record, options.seconds, options.calm, options.spare)
                finish_upgrade(cluster, options.tessera)
            run(cluster, record, options.seconds, options.calm, options.spare)
        finally:
            (record / "stop").touch()
            recorder.wait()
    finally:
        for server in cluster.nodes + cluster.coordinators:
            server.stop()


if __name__ == "__main__":
    main()
