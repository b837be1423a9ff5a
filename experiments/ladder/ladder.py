#!/usr/bin/env python3
"""One part of a run of a large cluster. Start it at every one of --places, with one --start.

Part 0 has the coordinators, the driver and the last leaf. Part i has node i - 1. Nothing but
the clock keeps them in step. report.py reads what they leave in --out.
"""
import argparse
import hashlib
import http.client
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

from timetable import END, FAILOVER, FLAT_OUT, LEAF_JOINS, QUIET, RESTART, STEADY, TENTH

LISTINGS, UPDATES, LOAD_SECONDS = 50_000, 1_000, 22
STEADY_SEARCHES = 200

parser = argparse.ArgumentParser(description=__doc__)
for flag in "part", "start":
    parser.add_argument("--" + flag, type=int, required=True)
for flag in "home", "data", "out", "queries":
    parser.add_argument("--" + flag, type=Path, required=True)
parser.add_argument("--places", type=Path, required=True, help="a HOST:PORT for each part, one a line")
parser.add_argument("--steady-only", action="store_true", help="no flat-out searches, and no faults")
args = parser.parse_args()

places = [(host, int(port)) for host, port in (line.split(":") for line in args.places.read_text().split())]
host, port = places[args.part]
number = (args.part - 1) % len(places)
coordinators = ",".join(f"{places[0][0]}:{places[0][1] + 10 * i}" for i in (1, 2, 3))
last_second = FLAT_OUT if args.steady_only else END
running = {}


def wait_until(second):
    time.sleep(max(0, args.start + second - time.time()))


def note(event, **facts):
    with open(args.out / "events.jsonl", "a") as events:
        print(json.dumps({"event": event, "at": round(time.time() - args.start, 2), **facts}), file=events)


def launch(name, *command, core=None):
    pinned = ["taskset", "-c", str(core)] if core is not None else []
    with open(args.out / f"{name}.log", "a") as log:
        running[name] = subprocess.Popen(
            [*pinned, args.home / "bin/tessera", *map(str, command), "--insecure"], stdout=log, stderr=log)


def kill(name):
    if process := running.pop(name, None):
        process.kill()
        process.wait()


def start_node():
    launch("node", "node", "--name", f"n{number:03}", "--data", args.data / "node", "--coordinators", coordinators,
           "--http", f"{host}:{port}", "--peer", f"{host}:{port + 1}")


def request(part, path, body=None, timeout=5):
    connection = http.client.HTTPConnection(*places[part], timeout=timeout)
    connection.request("POST" if body else "GET", path, body, {"Content-Type": "application/json"})
    return connection.getresponse()


def ask(part, path, body=None, timeout=5):
    try:
        return json.load(request(part, path, body, timeout))
    except (OSError, http.client.HTTPException):
        return {}


def status():
    return ask(args.part, "/v1/status", timeout=0.8)


def cpu_ticks(process):
    try:
        return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]))
    except OSError:
        return 0


def open_sockets(process):
    try:
        return sum(descriptor.is_socket() for descriptor in Path(f"/proc/{process.pid}/fd").iterdir())
    except OSError:
        return 0


def watch(searches):
    with open(args.out / "seconds.csv", "w", buffering=1) as seconds:
        while True:
            time.sleep(1 - time.time() % 1)
            second = round(time.time() - args.start)
            links = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
            sent = next((int(c.split()[8]) for name, c in links if name.strip().startswith(("mesh", "tun"))), 0)
            processes = dict(running)
            sockets = max((open_sockets(process) for name, process in processes.items() if name != "driver"), default=0)
            ticks = [cpu_ticks(processes[name]) if name in processes else 0 for name in ("node", "c1", "c2", "c3")]
            node = status()
            print(second, *ticks, sent // 1000, sockets, *searches, node.get("role", "-")[0],
                  int(node.get("serving", 0)), node.get("lag_ms") or 0, node.get("oldest_snapshot", 0),
                  sep=",", file=seconds)


def shop(counts):
    """Searches this machine's node, at a steady rate and then with four requests in flight."""
    template = "POST /v1/search HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
    lines = args.queries.read_text().splitlines()
    queries = itertools.cycle((template % (host, len(line), line)).encode() for line in lines)
    wait_until(LEAF_JOINS)
    streams = []
    while (second := time.time() - args.start) < min(QUIET, last_second):
        try:
            streams = streams or [socket.create_connection((host, port)).makefile("rwb") for _ in range(4)]
            for stream in streams:
                stream.write(next(queries))
                stream.flush()
            for stream in streams:
                served, length = b" 200 " in stream.readline(), 0
                while header := stream.readline().strip().lower():
                    length = int(header[15:]) if header.startswith(b"content-length:") else length
                stream.read(length)
                counts[0 if served else 1] += 1
        except OSError:
            return
        if not FLAT_OUT <= second < FAILOVER - 5:
            time.sleep(-time.time() % (len(streams) / STEADY_SEARCHES))


def exported():
    try:
        lines = request(args.part, "/v1/export", "{}", timeout=20).read().splitlines()
    except (OSError, http.client.HTTPException):
        return None
    return [line for line in lines if line.startswith(b'{"listing"')] if b'"done"' in lines[-1] else None


def searched(query):
    answer = ask(args.part, "/v1/search", query)
    return [answer.get(member) for member in ("hits", "total", "facets")] if "hits" in answer else None


def note_contents(event):
    """An export and 200 searches, which must be the same on every node. Refusals are repeated."""
    digest, refusals = hashlib.sha256(), 0
    for read in exported, *(partial(searched, query) for query in args.queries.read_text().splitlines()[:200]):
        while (answer := read()) is None:
            refusals += 1
            if refusals == 100:
                return note(event, digest="refused")
            time.sleep(0.2)
        digest.update(repr(answer).encode())
    note(event, digest=digest.hexdigest()[:16], snapshot=status().get("snapshot"), refusals=refusals)


def drive():
    while time.time() < args.start + LEAF_JOINS + 20:
        nodes = ask(1, "/v1/cluster", timeout=10).get("nodes", [])
        if sum(node["serving"] for node in nodes) == len(places) - 1:
            break
        time.sleep(1)
    wait_until(20)
    seconds = int(args.start + min(QUIET, last_second) - time.time()) - LOAD_SECONDS
    with subprocess.Popen(
            [args.home / "bin/tessera-bench", "run", "--to=%s:%d" % places[1], f"--out={args.out}",
             f"--listings={LISTINGS}", f"--updates={UPDATES}", "--batch=20", "--searches=500", "--warm-up=0s",
             "--workload=reference", f"--duration={seconds}s"],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as driver:
        running["driver"] = driver
        for line in driver.stdout:
            note("driver", line=line.rstrip())


def pause_leaf():
    """The driver does not know of this node, which joins late."""
    wait_until(LEAF_JOINS + 5)
    start_node()
    wait_until(STEADY + 5)
    while not status().get("serving"):
        time.sleep(0.2)
    export = request(0, "/v1/export", "{}", timeout=20)
    note("export", first=export.readline().decode()[:200])
    time.sleep(2)
    running["node"].send_signal(signal.SIGSTOP)
    note("paused")
    time.sleep(25)
    running["node"].send_signal(signal.SIGCONT)
    time.sleep(2)
    try:
        note("export ended", last=export.read().splitlines()[-1].decode()[:300])
    except (OSError, http.client.HTTPException) as failure:
        note("export ended", failure=repr(failure), last=repr(getattr(failure, "partial", b"")[-300:]))


def host_the_rest():
    for i in 1, 2, 3:
        launch(f"c{i}", "coordinator", "--id", i, "--ensemble", coordinators, "--data", args.data / f"c{i}", "--new",
               core=i)
    launch("init", "init", "--coordinators", coordinators)
    wait_until(5)
    threading.Thread(target=drive, daemon=True).start()
    if not args.steady_only:
        threading.Thread(target=pause_leaf, daemon=True).start()


def host_a_node():
    if number >= 2:
        wait_until(0)
    start_node()
    while number == 0 and status().get("role") != "primary" and time.time() < args.start + 20:
        ask(args.part, "/v1/cluster/handover", '{"successor": "n000"}')
        time.sleep(0.5)
    if args.steady_only:
        return
    wait_until(FAILOVER - 2)
    leads = status().get("role") == "primary"
    if leads or number % 10 == 4:
        wait_until(FAILOVER if leads else TENTH)
        kill("node")
        note("killed")


def restart():
    wait_until(RESTART - 6)
    if "node" in running and number % 10 == 5:
        note_contents("before")
    wait_until(RESTART)
    kill("node")
    start_node()
    while not status().get("serving") and time.time() < args.start + RESTART + 90:
        time.sleep(0.5)
    note("serving again")
    wait_until(END - 10)
    note_contents("after")


def main():
    shutil.rmtree(args.data, ignore_errors=True)
    args.out.mkdir(parents=True)
    (args.out / "start").write_text(str(args.start))
    searches = multiprocessing.RawArray("q", 2)
    if 0 < number < len(places) - 1:
        multiprocessing.Process(target=shop, args=[searches], daemon=True).start()
    threading.Thread(target=watch, args=[searches], daemon=True).start()
    try:
        host_the_rest() if args.part == 0 else host_a_node()
        if not args.steady_only:
            restart()
        wait_until(last_second + (15 if args.steady_only else 0))
    finally:
        for name in list(running):
            kill(name)


main()
