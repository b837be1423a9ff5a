"""Times one step of a large cluster and its follower, 70 ms apart and under the benchmark's load. Needs root, and a network namespace of its own.

    at_size.py DIR load a PARTITIONS [OPTION...]
    at_size.py DIR alone a
    at_size.py DIR follow a b PARTITIONS
    at_size.py DIR watch|switch|move|disaster a b

Clusters are named a to e, and stay up between steps. LISTINGS, UPDATES, SEARCHES and VARIANT set the load.
Lag is timed from outside: from when the source's primary showed a seq until a replica of the follower did.
"""

import bisect
import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
TESSERA = os.environ.get("TESSERA", HERE.parents[1] / "bin/tessera")
BENCH = os.environ.get("BENCH", HERE.parents[1] / "bin/tessera-bench")
LISTINGS, UPDATES, STEADY = os.environ.get("LISTINGS", "4000000"), os.environ.get("UPDATES", "60000"), int(os.environ.get("STEADY", "40"))
root, step, began = Path(sys.argv[1]), sys.argv[2], time.monotonic()


def now():
    return time.monotonic() - began


def note(*what):
    print(f"{now():6.1f}", *what, flush=True)


def status(address):
    try:
        return json.load(urllib.request.urlopen(f"http://{address}/v1/status", timeout=5))
    except OSError:
        return {}


class Cluster:
    def __init__(self, name):
        self.name, self.index, self.directory = name, ord(name) - ord("a"), root / name
        if self.directory.exists():
            self.read()

    def read(self):
        layout = json.loads((self.directory / "cluster.json").read_text())
        self.nodes, self.processes = layout["nodes"], layout["nodes"] + layout["coordinators"]
        self.first, self.last = self.nodes[0]["http"], self.nodes[-1]["http"]

    def up(self, *options):
        subprocess.run([TESSERA, "cluster", "up", f"--dir={self.directory}", "--timeout=8m", *options], group=61001 + self.index, check=True,
                       stdout=subprocess.DEVNULL, env=os.environ | {"TESSERA_JAVA_OPTS": os.environ.get("NODE_OPTIONS", "-Xmx2g")})
        self.read()
        note(self.name, "serves")

    def found(self, partitions, *options):
        self.up("--replicas=1", f"--base-port={7500 + 100 * self.index}", f"--partitions={partitions}", *options)

    def cpu(self):
        return [sum(map(int, Path(f"/proc/{node['pid']}/stat").read_text().split()[13:15])) / 100 for node in self.nodes]

    def kill(self):
        for each in self.processes:
            os.kill(each["pid"], signal.SIGKILL)


def drive(cluster, seconds, updates=UPDATES):
    return subprocess.Popen([BENCH, "run", "--to", cluster.first, f"--listings={LISTINGS}", f"--updates={updates}", "--searches=" + os.environ.get("SEARCHES", "100"), "--steady",
                             "--warm-up=2s", f"--duration={seconds}s", f"--ledger={root}/ledger", f"--out={root}/out-{int(time.time())}",
                             *os.environ.get("VARIANT", "").split()])


class Watch:
    """When one node first showed each seq, and the lag that it gave itself."""

    def __init__(self, address):
        self.times, self.seqs, self.lags = [], [], []
        threading.Thread(target=self.run, args=(address,), daemon=True).start()

    def run(self, address):
        while True:
            said = status(address)
            if said.get("snapshot") and (not self.seqs or said["snapshot"] > self.seqs[-1]):
                self.times.append(now())
                self.seqs.append(said["snapshot"])
            self.lags.append((now(), said.get("following", {}).get("lag_ms")))
            time.sleep(0.04)

    def reached(self, seq):
        at = bisect.bisect_left(self.seqs, seq)
        return self.times[at] if at < len(self.seqs) else now()


def spread(values):
    values = sorted(values) or [0]
    return "p50 %d, p99 %d, max %d ms" % (values[len(values) // 2], values[int(len(values) * 0.99)], values[-1])


def steady(owner, ahead, other=None, behind=None):
    clusters = [owner] + ([other] if other else [])
    start, before = now(), [each.cpu() for each in clusters]
    time.sleep(STEADY)
    end = now()
    note("cores:", {each.name: [round((b - a) / (end - start), 2) for a, b in zip(was, each.cpu())] for each, was in zip(clusters, before)})
    if other:
        time.sleep(2)
        note("lag:", spread(1000 * (behind.reached(seq) - at) for at, seq in zip(ahead.times, ahead.seqs) if start < at < end),
             "| its own figure:", spread(lag for at, lag in behind.lags if start < at < end and lag is not None))
    note(subprocess.run(["du", "-sh", *(each.directory for each in clusters)], capture_output=True, text=True).stdout.split())


def promote(cluster, watches, *options):
    start = now()
    done = subprocess.run([TESSERA, "promote", "--to", cluster.last, "--timeout=60s", *options], capture_output=True, text=True)
    note(f"promoting {cluster.name} took {now() - start:.1f} s, status {done.returncode}:", done.stdout + done.stderr)
    time.sleep(8)
    newest, rises = 0, []
    for at, seq in sorted(pair for watch in watches for pair in zip(watch.times, watch.seqs)):
        if seq > newest:
            newest = seq
            rises.append(at)
    note("longest time without a new seq: %.2f s" % max(b - a for a, b in zip(rises, rises[1:] + [now()]) if b > start))


def await_load(watch):
    while len(watch.seqs) < 20:
        time.sleep(0.2)


def separate():
    rules = "".join(f"add rule ip far out tcp dport 7500-7999 tcp dport != {7500 + 100 * i}-{7599 + 100 * i} meta skgid {61001 + i} redirect to :17000;"
                    for i in range(5))
    subprocess.check_call(["nft", "add table ip far; flush table ip far; add chain ip far out { type nat hook output priority -100; };" + rules])
    return subprocess.Popen([sys.executable, HERE / "link.py"])


source = Cluster(sys.argv[3])
if step == "load":
    source.found(sys.argv[4], *sys.argv[5:])
    sys.exit(drive(source, 5).wait())
if step == "alone":
    driver, ahead = drive(source, STEADY + 20), Watch(source.first)
    await_load(ahead)
    time.sleep(15)
    steady(source, ahead)
    sys.exit(driver.wait())

heir, link = Cluster(sys.argv[4]), separate()
driver, ahead = drive(source, os.environ.get("SECONDS_OF_LOAD", "90")), Watch(source.first)
try:
    await_load(ahead)
    note("the load runs")
    if step == "follow":
        heir.found(sys.argv[5], "--follow=" + source.first)
        sys.exit(driver.wait())
    behind, new_primary = Watch(heir.last), Watch(heir.first)
    time.sleep(10)
    steady(source, ahead, heir, behind)
    if step == "disaster":
        link.kill()
        source.kill()
        driver.terminate()
        note("lost at seq", ahead.seqs[-1])
        link = separate()
        promote(heir, [ahead, new_primary], "--accept-data-loss")
    elif step != "watch":
        promote(heir, [ahead, new_primary])
        if step == "switch":
            promote(source, [ahead, new_primary])
    note("the driver ended with", driver.wait())
finally:
    driver.terminate()
    link.kill()
