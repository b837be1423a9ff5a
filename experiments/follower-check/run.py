"""Records clients of a source and its follower, for check.py. Needs root, and runs in a network namespace of its own.

    unshare --net python3 run.py move|switch|cut|disaster SOURCE_PARTITIONS FOLLOWER_PARTITIONS DIR

Each writer's batch n adds 1 to the stock of its eight listings, sets their price to n, puts mark n and deletes mark n-1.
So any snapshot shows how many of its batches were applied, how often, and whether whole.
"""

import http.client
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
TESSERA = str(HERE.parents[1] / "bin/tessera")
WRITERS, WIDTH, BALLAST = 4, 8, 20_000
os.environ["TESSERA_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
kind, before, after, root = sys.argv[1], sys.argv[2], sys.argv[3], Path(sys.argv[4])
events, targets, acknowledged = [], [], {}
stopping, ending, began = threading.Event(), threading.Event(), time.monotonic()


def now():
    return round(time.monotonic() - began, 4)


def note(what, **more):
    events.append(dict(op="note", what=what, start=now(), **more))
    print(now(), what, more, flush=True)


class Cluster:
    def __init__(self, name, port, group):
        self.directory, self.port, self.group, self.pids = root / name, port, group, {}

    def up(self, *options):
        try:
            subprocess.run([TESSERA, "cluster", "up", f"--dir={self.directory}", f"--base-port={self.port}", "--timeout=100s", *options],
                           group=self.group, check=True, stdout=subprocess.DEVNULL)
        finally:
            layout = json.loads((self.directory / "cluster.json").read_text())
            self.nodes, self.all = layout["nodes"], layout["coordinators"] + layout["nodes"]
            self.pids = {each["name"]: each["pid"] for each in self.all if each.get("pid")}
        self.http = [node["http"] for node in self.nodes]
        note("up " + self.directory.name)

    def kill(self, names):
        for name in list(names):
            try:
                os.kill(self.pids.pop(name), signal.SIGKILL)
            except ProcessLookupError:
                pass

    def start(self):
        for each in self.all:
            if each["name"] not in self.pids:
                log = open(self.directory / "logs" / f"{each['name']}.log", "a")
                self.pids[each["name"]] = subprocess.Popen(each["command"], cwd=self.directory, group=self.group, stdout=log, stderr=log).pid

    def primary(self):
        return next((n for n in self.nodes if call(n["http"], "/v1/status")[1].get("role") == "primary"), self.nodes[0])


def call(node, path, body=None, key=None, lines=False):
    connection = http.client.HTTPConnection(node, timeout=20)
    try:
        connection.request("GET" if body is None else "POST", path, body, {"Idempotency-Key": key} if key else {})
        reply = connection.getresponse()
        text = reply.read()
        return reply.status, [json.loads(line) for line in text.splitlines()] if lines and reply.status == 200 else json.loads(text)
    except (OSError, ValueError, http.client.HTTPException) as error:
        return 0, {"code": type(error).__name__}
    finally:
        connection.close()


def record(op, node, path, body, key=None, lines=False, **more):
    start = now()
    status, answer = call(node, path, body, key, lines)
    events.append(dict(op=op, node=node, start=start, end=now(), status=status, answer=answer, **more))
    return status, answer


def batch(w, n):
    lines = [{"patch": {"id": f"w{w}-{j}", "price": n}, "add": {"stock": 1}} if n else {"put": {"id": f"w{w}-{j}", "price": 0, "stock": 0, "seller": "s"}}
             for j in range(WIDTH)]
    return "\n".join(map(json.dumps, lines + [{"put": {"id": f"m{w}-{n}", "seller": "s"}}, {"delete": {"id": f"m{w}-{n - 1}"}}]))


def send(op, node, w, n, era):
    return record(op, node, "/v1/writes", batch(w, n), f"k{era}-{w}-{n}", w=w, n=n)


def writer(w, n, era):
    while not stopping.is_set():
        status, answer = send("write", random.choice(targets), w, n, era)
        if status == 200:
            acknowledged[w] = n, answer["token"]
            if n and random.random() < 0.2:
                send("repeat", random.choice(targets), w, random.randint(max(first[w], n - 40), n), era)
            n += 1
        time.sleep(0.02)


def keyless(u):
    """Never repeats, and goes on through a disaster."""
    while not ending.wait(0.02):
        record("keyless", random.choice(targets), "/v1/writes", json.dumps({"patch": {"id": f"u{u}"}, "add": {"stock": 1}}), u=u)


def settler():
    """Races each write with the settling of its key, at any node."""
    n = 0
    while not ending.wait(0.05):
        n += 1
        arguments = ("raced", random.choice(targets), "/v1/writes", json.dumps({"put": {"id": f"r{n}", "seller": "r"}}), f"r{n}")
        threading.Thread(target=record, args=arguments, kwargs={"n": n}, daemon=True).start()
        record("settle", random.choice(targets), "/v1/writes/settle?age_ms=100", "", f"r{n}", n=n)


def ballast():
    while not stopping.wait(0.1):
        lines = (json.dumps({"put": {"id": f"b{random.randrange(BALLAST)}", "title": f"copper kettle {random.random()}", "price": 5}}) for _ in range(200))
        record("ballast", random.choice(targets), "/v1/writes", "\n".join(lines))


def read(node, **terms):
    ids = [f"w{w}-{j}" for w in range(WRITERS) for j in range(WIDTH)]
    return record("read", node, "/v1/gets", json.dumps(dict(ids=ids, fields=["price", "stock"], wait_ms=2000, **terms)), terms=terms)


def reader():
    while not stopping.wait(0.04):
        read(random.choice(targets), **random.choice([{}, {"fresh": True}] + [{"token": token} for _, token in list(acknowledged.values())[:1]]))


position = {}


def follow_once(node):
    body = dict(filter={"seller": "s"}, fields=["price", "stock"], wait_ms=2000, **position)
    status, answer = record("feed", node, "/v1/export", json.dumps(body), lines=True, whole=not position)
    if status == 200 and answer[-1].get("done"):
        position["since"] = answer[0]["token"]
    elif status == 410:
        position.clear()


def feed():
    while not stopping.wait(0.3):
        follow_once(random.choice(targets))


def load(era):
    stopping.clear()
    jobs = [(writer, (w, first[w], era)) for w in range(WRITERS)] + [(job, ()) for job in (ballast, reader, reader, feed)]
    threads = [threading.Thread(target=job, args=arguments, daemon=True) for job, arguments in jobs]
    for thread in threads:
        thread.start()
    return threads


def rest(threads):
    stopping.set()
    for thread in threads:
        thread.join()


def promote(cluster, query=(), node=None):
    done = subprocess.run([TESSERA, "promote", "--to", node or cluster.http[-1], "--timeout=40s", *query], capture_output=True, text=True)
    note("promoted " + cluster.directory.name, rc=done.returncode, said=done.stdout + done.stderr)
    return done


def promote_and_kill(heir, victim):
    """Kills a primary about when the fence or the release is logged."""
    node = victim.primary()
    asked = next(http for http in heir.http if http != node["http"])
    threading.Thread(target=call, args=(asked, "/v1/cluster/promote", ""), daemon=True).start()
    time.sleep(random.uniform(0.15, 0.35))
    victim.kill([node["name"]])
    note(f"killed {victim.directory.name} {node['name']}")
    time.sleep(1)
    victim.start()
    promote(heir, node=asked)
    time.sleep(4)


def promote_and_cut(heir, seconds):
    """Cuts the link for longer than the hold, at some step of the promotion."""
    global link
    threading.Thread(target=call, args=(heir.http[-1], "/v1/cluster/promote", ""), daemon=True).start()
    time.sleep(seconds)
    link.kill()
    note("cut")
    time.sleep(4)
    link = subprocess.Popen([sys.executable, HERE / "link.py"])
    promote(heir)
    time.sleep(2)


def disaster(threads):
    global link
    note("lost")
    link.kill()  # With what is in flight. The source acknowledges writes for a moment longer.
    time.sleep(0.3)
    source.kill(source.pids)
    link = subprocess.Popen([sys.executable, HERE / "link.py"])
    rest(threads)
    targets[:] = heir.http
    promote(heir, ["--accept-data-loss"])
    note("era")
    deadline = now() + 20
    while (state := read(heir.http[0], fresh=True))[0] != 200 and now() < deadline:
        time.sleep(0.2)
    stock = {listing["id"]: listing["stock"] for listing in state[1]["listings"]}
    first.update({w: stock[f"w{w}-0"] + 1 for w in range(WRITERS)})
    note("kept", counts=[first[w] - 1 for w in range(WRITERS)])
    for write in [e for e in events if e["op"] == "write" and e["status"] == 200][-40:]:
        about = dict(w=write["w"], n=write["n"], seq=write["answer"]["seq"])
        record("old-token", random.choice(targets), "/v1/gets", json.dumps({"ids": ["x"], "token": write["answer"]["token"], "wait_ms": 2000}), **about)
        record("old-key", random.choice(targets), "/v1/writes/settle?age_ms=1000", "", f"k0-{write['w']}-{write['n']}", **about)
    acknowledged.clear()
    threads = load(1)
    source.start()
    note("returning")
    deadline, deposed = now() + 45, set()
    while now() < deadline and len(deposed) < len(source.http):
        for node in source.http:
            record("old-write", node, "/v1/writes", '{"put": {"id": "stray"}}')
            record("old-read", node, "/v1/gets", '{"ids": ["stray"]}')
            if "deposed_after_seq" in (following := call(node, "/v1/status")[1].get("following", {})) and node not in deposed:
                deposed.add(node)
                note("deposed", node=node, seq=following["deposed_after_seq"])
        time.sleep(0.05)
    note("returned", all_deposed=len(deposed) == len(source.http))
    return threads


root.mkdir(parents=True)
subprocess.check_call(["ip", "link", "set", "lo", "up"])
source, heir, first = Cluster("a", 7500, 61001), Cluster("b", 7600, 61002), dict.fromkeys(range(WRITERS), 1)
link = subprocess.Popen([sys.executable, HERE / "link.py"])
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try:
    subprocess.check_call(["nft", "add table ip far; add chain ip far out { type nat hook output priority -100; };"
                           "add rule ip far out tcp dport 7600-7699 meta skgid 61001 redirect to :17000;"
                           "add rule ip far out tcp dport 7500-7599 meta skgid 61002 redirect to :17000"])
    replicas = "--replicas=" + ("2" if kind == "switch" else "1")
    source.up(replicas, f"--partitions={before}")
    targets[:] = source.http
    for w in range(WRITERS):
        while send("write", source.http[0], w, 0, 0)[0] != 200:
            time.sleep(0.2)
    for u in range(3):
        assert call(source.http[0], "/v1/writes", json.dumps({"put": {"id": f"u{u}", "stock": 0, "seller": "r"}}))[0] == 200
    steady = [threading.Thread(target=keyless, args=(u,), daemon=True) for u in range(3)] + [threading.Thread(target=settler, daemon=True)]
    for thread in steady:
        thread.start()
    threads = load(0)
    heir.up(replicas, f"--partitions={after}", "--follow=" + source.http[0])
    targets += heir.http
    time.sleep(6)
    if kind == "move":
        promote(heir)
        note("importing through the old cluster")
        (root / "one.ndjson").write_text('{"id": "imported"}\n')
        note("imported", rc=subprocess.run([TESSERA, "import", "--to", source.http[0], root / "one.ndjson"]).returncode)
        time.sleep(4)
        targets[:] = heir.http
        time.sleep(1)
        source.kill(source.pids)
    elif kind == "switch":
        for taker, victim in ((heir, source), (source, source), (heir, heir)):
            promote_and_kill(taker, victim)
    elif kind == "cut":
        for turn, seconds in enumerate((0.1, 0.17, 0.24, 0.31, 0.38)):
            promote_and_cut((heir, source)[turn % 2], seconds)
    else:
        threads = disaster(threads)
    time.sleep(3)
    ending.set()
    rest(threads + steady)
    time.sleep(1)
    note("end")
    record("rest", targets[-1], "/v1/export", json.dumps(dict(filter={"seller": "r"}, fresh=True, wait_ms=5000)), lines=True)
    for node in targets:
        read(node, fresh=True)
    follow_once(targets[-1])
finally:
    stopping.set()
    for cluster in (source, heir):
        cluster.kill(cluster.pids)
    link.kill()
    (root / "record.ndjson").write_text("".join(json.dumps(event) + "\n" for event in list(events)))
