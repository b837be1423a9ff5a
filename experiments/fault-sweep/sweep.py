#!/usr/bin/env python3
"""Puts each role of a loaded cluster through each fault, times the way back, and checks the clients' record.

    sweep.py RELEASE [--rig DIR] [--out DIR] [--only REGEX] [--shard I/N] [--partitions 1] [--control] [--list]

The cluster has two partitions in three rows, and three coordinators. It runs in namespaces of its own, so this needs root,
nft and a C compiler. Exits with 1 if a promise is broken or a time is missed, and with 2 if a case could not run.

Every node has a writer and a reader of its own, which give up after 2 s. A case is late if such a request fails that was sent
after the case's limit. Only the node that a fault disables is excused; both ends of a failed link must answer.
"""
import argparse
import bisect
import collections
import contextlib
import itertools
import json
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from typing import NamedTuple

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("release", type=pathlib.Path, help="an unpacked archive")
parser.add_argument("--rig", type=pathlib.Path, default=pathlib.Path(__file__).resolve().parent, help="the folder that holds rig/")
parser.add_argument("--out", type=pathlib.Path, default=pathlib.Path("sweep-results"), help="for the table, and the logs of cases that fail")
parser.add_argument("--only", default="", help="the cases whose names match")
parser.add_argument("--shard", default="0/1", help="every Nth case, from the Ith")
parser.add_argument("--repeat", type=int, default=1)
parser.add_argument("--partitions", type=int, choices=[1, 2], default=2)
parser.add_argument("--rows", type=int, default=3)
parser.add_argument("--control", action="store_true", help="leave the faults out")
parser.add_argument("--list", action="store_true")
OPTIONS = parser.parse_args()
os.environ["TESSERA"] = str(OPTIONS.release.resolve() / "bin" / "tessera")
sys.dont_write_bytecode = True
sys.path.insert(0, str(OPTIONS.rig))

from rig import CannotTell, Cluster, main, say, until  # noqa: E402

now = time.monotonic
MAX_LAG, PIN_LEASE = 5, 15
PATIENCE = 2  # Of a node's own writer and reader.
QUIET = 4  # A fault stays until nothing has failed for this long, and for this long past its limit,
OVERTIME = 30  # but no longer than this past its limit.
HEALING = 60
IDS = ["k%d" % i for i in range(300)]
SELLERS = ["s%d" % i for i in range(20)]
RETRYABLE = {"too_stale", "lagging", "overloaded", "unavailable", "outcome_unknown"}


# The load, and its record.

class Try(NamedTuple):
    kind: str
    node: str
    sent: float
    ended: float
    failure: str | None


class Write(NamedTuple):
    ops: list
    sent: float
    ended: float
    status: int
    reply: dict


class Read(NamedTuple):
    node: str
    path: str
    body: dict
    floor: int  # The seq that its token, `at` or cursor names.
    used: float  # When a read of that snapshot was last sent and then served.
    sent: float
    ended: float
    status: int
    reply: dict


def batch():
    ops = []
    for id in random.sample(IDS, random.choice([1, 3, 8, 8])):
        mark, seller, pick = os.urandom(5).hex(), random.choice(SELLERS), random.random()
        if pick < 0.5:
            ops.append({"put": {"id": id, "title": "kettle", "seller": seller, "stock": random.randrange(4), "mark": mark, "pad": os.urandom(400).hex()}})
        elif pick < 0.65:
            ops.append({"patch": {"id": id, "seller": seller, "mark": mark}})
        elif pick < 0.85:
            ops.append({"patch": {"id": id}, "add": {"stock": 1}})
        elif pick < 0.94:
            ops.append({"delete": {"id": id}})
        elif pick < 0.98:
            ops.append({"patch": {"id": id}, "add": {"stock": -1}, "if": {"stock": {"gte": 1}}})
        elif pick < 0.997:
            ops.append({"patch_where": {"seller": seller}, "set": {"mark": mark}, "add": {"stock": 2}})
        else:
            ops.append({"delete_where": {"seller": seller}})
    return ops


def code_of(status, reply):
    return reply.get("code", str(status)) if isinstance(reply, dict) else str(status)


class Load:
    def __init__(self, cluster):
        self.c, self.tries, self.writes, self.reads = cluster, [], [], []
        self.last_write, self.served, self.stop_by = None, collections.deque(maxlen=500), None
        jobs = [(job, name) for name in cluster.names for job in (self.write, self.read)] + [(self.write, None)] * 3 + [(self.read_again, None)] * 2
        self.threads = [threading.Thread(target=self.repeat, args=job, daemon=True) for job in jobs]
        for thread in self.threads:
            thread.start()

    def repeat(self, job, home):
        while not self.stop_by:
            job(home)
            time.sleep(random.uniform(0, 1.6 if job == self.write else 0.4))

    def stop(self):
        self.stop_by = now() + 30
        for thread in self.threads:
            thread.join()

    def write(self, home):
        """Takes one batch to its final answer. Without a home it roams, waits longer, and may settle instead of repeating."""
        ops, key, began, in_doubt, settling = batch(), os.urandom(9).hex(), now(), False, False
        while not (self.stop_by and now() > self.stop_by):
            node, sent = home or random.choice(self.c.names), now()
            if settling:
                status, reply = self.c.call(node, "POST", "/v1/writes/settle?age_ms=%d" % (1000 * (sent - began) + 1), None, {"Idempotency-Key": key}, 10)
            else:
                status, reply = self.c.try_write(node, ops, key, PATIENCE if home else 10)
            final = status in (200, 409, 412)
            if home:
                self.tries.append(Try("write", node, sent, now(), None if final else code_of(status, reply)))
            if status == 200:
                self.last_write = reply
            in_doubt |= status in (0, 504)
            if status not in (0, 429, 503, 504) or not in_doubt:
                return self.writes.append(Write(ops, began, now(), status, reply))
            settling |= not home and random.random() < 0.3
            time.sleep(0.1)
        self.writes.append(Write(ops, began, now(), 0, {"code": "no final answer"}))

    def read(self, home):
        body, floor, last = {"fields": ["seller", "stock", "mark"], "wait_ms": 1500}, 0, self.last_write
        kind = random.choice(["plain", "fresh", "token"] if last else ["plain"])
        if kind == "fresh":
            body["fresh"] = True
        elif kind == "token":
            body["token"], floor = last["token"], last["seq"]
        path = random.choices(["gets", "search", "export"], [8, 8, 1])[0]
        if path == "gets":
            body["ids"] = random.sample(IDS, random.choice([1, 12, 40]))
        elif path == "search":
            body |= {"q": "kettle", "filter": {"stock": {"gte": random.randrange(3)}}, "sort": ["stock:desc"], "facets": ["seller"], "facet_limit": 30, "limit": 25}
        read = self.ask(home, path, body, floor, 0, PATIENCE)
        self.tries.append(Try("plain" if kind == "plain" else "fresh", home, read.sent, read.ended, None if read.status == 200 else code_of(read.status, read.reply)))
        if read.status == 200:
            self.served.append(read)

    def read_again(self, _):
        """Asks any node for an earlier read's snapshot, or for its next page."""
        if self.served:
            first = random.choice(self.served)
            body = {name: value for name, value in first.body.items() if name not in ("fresh", "token")}
            body |= {"after": first.reply["next"]} if first.reply.get("next") else {"at": first.reply["token"]}
            self.ask(random.choice(self.c.names), first.path, body, first.reply["snapshot"], first.sent, 10)

    def ask(self, node, path, body, floor, used, patience):
        sent = now()
        status, reply = self.c.call(node, "POST", "/v1/" + path, body, timeout=patience)
        if path == "export" and status == 200:
            lines = [json.loads(line) for line in reply.splitlines()]
            reply = lines[0] | lines[-1] | {"listings": [line["listing"] for line in lines if "listing" in line]}
        read = Read(node, path, body, floor, used, sent, now(), status, reply)
        self.reads.append(read)
        return read


# The checker: it replays the acknowledged writes by seq, and compares every answer with that history.

def apply(before, ops):
    """Gives (the listings afterwards, missing, matched), or None if an `if` fails."""
    state, missing, matched = dict(before), [], []

    def patch(id, fields, op):
        state[id] = state[id] | fields | {"stock": state[id]["stock"] + op.get("add", {}).get("stock", 0)}

    for op in ops:
        verb, what = next(iter(op.items()))
        if "if" in op and state.get(what["id"], {}).get("stock", 0) < 1:
            return None
        if verb == "put":
            state[what["id"]] = {name: what[name] for name in ("id", "seller", "stock", "mark")}
        elif verb.endswith("_where"):
            chosen = [id for id in state if state[id]["seller"] == what["seller"]]
            matched.append(len(chosen))
            for id in chosen:
                state.pop(id) if verb == "delete_where" else patch(id, op["set"], op)
        elif what["id"] not in state:
            missing.append(what["id"])
        else:
            state.pop(what["id"]) if verb == "delete" else patch(what["id"], what, op)
    return state, missing, matched


def is_right(read, state):
    body, reply = read.body, read.reply
    if read.path == "gets":
        return (reply["listings"], reply["missing"]) == ([state[id] for id in body["ids"] if id in state], [id for id in body["ids"] if id not in state])
    if read.path == "export":
        return (reply["listings"], reply.get("count")) == ([state[id] for id in sorted(state)], len(state))
    matches = sorted((x for x in state.values() if x["stock"] >= body["filter"]["stock"]["gte"]), key=lambda x: (-x["stock"], x["id"]))
    return (reply["hits"] == matches[body["limit"] * ("after" in body):][:body["limit"]] and reply["total"] == {"value": len(matches), "exact": True}
            and {x["value"]: x["count"] for x in reply["facets"]["seller"]} == collections.Counter(x["seller"] for x in matches))


def highest_before(events):
    """Of (time, seq) pairs, makes the function that gives the highest seq before a time."""
    events = sorted(events)
    times, highest = [t for t, _ in events], [0, *itertools.accumulate((seq for _, seq in events), max)]
    return lambda t: highest[bisect.bisect_left(times, t)]


def check(writes, reads, shortages):
    """Yields (the request, the promise that it shows to be broken). During `shortages` of disk, the limit on pinned bytes may end a lease."""
    saved = sorted((w for w in writes if w.status == 200), key=lambda w: w.reply["seq"])
    acknowledged = highest_before((w.ended, w.reply["seq"]) for w in saved)
    begun = highest_before((w.sent, w.reply["seq"]) for w in saved)
    seen = highest_before((r.ended, r.reply["snapshot"]) for r in reads if r.status == 200)
    states, last = {0: {}}, 0
    for w in saved:
        seq, result = w.reply["seq"], apply(states[last], w.ops)
        if seq != last + 1:
            yield w, "seq %d follows %d: a seq was reused, or a refused or repeated write was applied" % (seq, last)
        if seq <= max(acknowledged(w.sent), seen(w.sent)):
            yield w, "a seq is out of real-time order"
        if not result or result[1:] != (w.reply["missing"], w.reply.get("matched", [])):
            yield w, "a write's answer does not fit the history"
        states[seq], last = result[0] if result else states[last], seq
    for w in writes:
        if w.status == 412:
            if all(apply(states[seq], w.ops) for seq in range(acknowledged(w.sent), begun(w.ended) + 1) if seq in states):
                yield w, "an `if` that held got 412"
        elif w.status not in (200, 409) and code_of(w.status, w.reply) not in RETRYABLE:
            yield w, "a write got " + code_of(w.status, w.reply)
    for r in reads:
        code = code_of(r.status, r.reply)
        if r.status != 200:
            used = r.used or r.sent
            may_expire = r.ended > used + PIN_LEASE or any(used < end + 2 and start < r.ended for start, end in shortages)
            if r.status and code not in RETRYABLE and not (code == "snapshot_expired" and may_expire):
                yield r, "a read got " + code
            continue
        seq = r.reply["snapshot"]
        if seq not in states or not is_right(r, states[seq]):
            yield r, "a read is not the prefix that it names"
        if seq < r.floor or r.used and seq != r.floor:
            yield r, "a read ignores its token, `at` or cursor"
        if not r.used and seq < acknowledged(r.sent - (0 if r.body.get("fresh") else MAX_LAG)):
            yield r, "a read is staler than it may be"


# The faults. Each is a context, which takes the cluster and the servers, and ends the fault on the way out.

SLOW_SYNC = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <unistd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
/* A sync takes as many milliseconds as the file has bytes, or until the file is removed. */
static void linger(void) { struct stat s; for (long ms = 0; stat(getenv("SLOW_BY"), &s) == 0 && ms < s.st_size; ms += 20) usleep(20000); }
int fsync(int fd) { linger(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { linger(); return syscall(SYS_fdatasync, fd); }
"""
LARGE = " meta length > 1200"


def mark_connections(c):
    """Marks each connection with the group id of the process that opens it."""
    rules = ["add table inet marks", "flush table inet marks", "add chain inet marks out { type filter hook output priority -160; }"]
    rules += ["add rule inet marks out ct state new meta skgid %d ct mark set %d" % (c.gid(n), c.gid(n)) for n in c.names + c.zs]
    subprocess.check_call(["nft", "; ".join(rules)])


def opened(c, side, other):
    """Matches the packets, in both directions, of the connections that one side opens to the other."""
    return "ct mark { %s } meta l4proto tcp ct original proto-dst { %s }" % (
        ",".join(str(c.gid(n)) for n in side), ",".join(str(port) for n in other for port in c.peer_ports(n)))


def dropping(outward, inward=None):
    """Drops what matches on the connections that the first server opens, and on those opened to it. Given only one, it means all its links."""
    @contextlib.contextmanager
    def fault(c, one, *others):
        others = others or [n for n in c.names + c.zs if n != one]
        c.drop(opened(c, [one], others) + outward + " counter", *([] if inward is None else [opened(c, others, [one]) + inward + " counter"]))
        yield
        c.heal()
    return fault


def dropped_packets():
    return sum(map(int, re.findall(r"packets (\d+)", subprocess.check_output(["nft", "list ruleset"], text=True))))


def syncing_in(ms):
    @contextlib.contextmanager
    def fault(c, name):
        pathlib.Path(c.path(name + ".slow")).write_bytes(bytes(ms))
        yield
        os.remove(c.path(name + ".slow"))
    return fault


@contextlib.contextmanager
def full(c, name):
    filler, filled, done = os.path.join(c.path(name), "filler"), threading.Event(), threading.Event()

    def fill():
        with open(filler, "wb", buffering=0) as file:
            while not done.is_set():
                try:
                    file.write(bytes(1 << 20))
                except OSError:
                    filled.set()
                    done.wait(0.2)

    thread, began = threading.Thread(target=fill, daemon=True), now()
    thread.start()
    filled.wait()
    yield
    done.set()
    thread.join()
    os.remove(filler)
    c.shortages.append((began, now()))
    if name in c.zs and c.procs[name].poll() is not None:  # The manual says that it exits.
        c.coordinator(name)


@contextlib.contextmanager
def paused(c, name):
    c.send(signal.SIGSTOP, name)
    yield
    c.send(signal.SIGCONT, name)


@contextlib.contextmanager
def killed(c, *names):
    c.kill(*names)
    yield
    for name in names:
        c.coordinator(name) if name in c.zs else c.node(name)


def clear(c, name):
    subprocess.check_call(["find", c.path(name), "-mindepth", "1", "-delete"])


@contextlib.contextmanager
def emptied(c, name):
    with killed(c, name):
        clear(c, name)
    yield


@contextlib.contextmanager
def aged(c, name):
    with paused(c, name):
        time.sleep(0.05)
        image = shutil.copytree(c.path(name), c.path(name + ".image"))
    time.sleep(3)
    with killed(c, name):
        clear(c, name)
        shutil.copytree(image, c.path(name), dirs_exist_ok=True)
    yield
    shutil.rmtree(image)


@contextlib.contextmanager
def damaged(c, name):
    """Flips a byte in each segment and run of keys, and in the middle of the records of each log file."""
    with killed(c, name):
        for path in pathlib.Path(c.path(name)).iterdir():
            if path.name.startswith(("segment-", "keys-", "log-")) and (data := path.read_bytes().rstrip(b"\0")):
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([data[len(data) // 2] ^ 0xFF]), len(data) // 2)
    yield


@contextlib.contextmanager
def swapped(c, one, other):
    with killed(c, one, other):
        c.slots[one], c.slots[other] = c.slots[other], c.slots[one]
    yield


FAULTS = {"cut": dropping("", ""), "no-dial": dropping(""), "one-way": dropping(" ct direction original", " ct direction reply"),
          "large": dropping(LARGE, LARGE), "slow-disk": syncing_in(600), "hung-disk": syncing_in(600_000), "full-disk": full,
          "kill": killed, "pause": paused, "empty-disk": emptied, "old-disk": aged, "damaged-disk": damaged, "swap": swapped}


class Case(NamedTuple):
    fault: str
    roles: tuple
    limit: float  # The manual's time, and 2 s more where it says "about" or a handover follows.

    @property
    def name(self):
        return ":".join([self.fault, *self.roles])


def cases():
    """`no-dial` drops the connections that the first role opens to the second, and `one-way` every packet that it sends there."""
    nodes = ["primary", "builder", "primary-standby", "builder-standby"]
    roles = nodes + ["coordinator"]
    links = [*itertools.combinations(roles, 2), ("builder", "other-builder")]
    for role in roles:
        leads = role in ("primary", "builder")
        yield Case("large", (role,), 17 if leads else 5)
        yield Case("slow-disk", (role,), 20 if leads else 3)  # The manual says only "10 s or more".
        yield Case("full-disk", (role,), 22 if leads else 12)
        yield Case("hung-disk", (role,), 7 if leads else 3)
    for link in links + [("primary", "coordinators"), ("builder", "coordinators")]:
        yield from (Case(fault, link, 5) for fault in ("cut", "large"))
    for fault in ("no-dial", "one-way"):
        for link in links:
            yield from (Case(fault, way, 5) for way in (link, link[::-1]) if (fault, way[0]) != ("no-dial", "coordinator"))
    for role in roles:
        yield from (Case(fault, (role,), 3) for fault in ("kill", "pause", "cut", "empty-disk"))
    for role in nodes:
        yield from (Case(fault, (role,), 3) for fault in ("old-disk", "damaged-disk"))
    for pair in [("primary", "builder"), ("builder", "other-builder"), ("primary-standby", "builder-standby")]:
        yield Case("swap", pair, 3)


# The sweep.

def start_cluster():
    c = Cluster()
    library = c.preload(SLOW_SYNC)
    c.env = lambda name: {"LD_PRELOAD": library, "SLOW_BY": c.path(name + ".slow")}
    c.names = [group + str(row) for group in ("pab" if OPTIONS.partitions > 1 else "p") for row in range(OPTIONS.rows)]
    c.zs, c.shortages = ["z1", "z2", "z3"], []
    mark_connections(c)
    for name in c.names + c.zs:
        c.small_disk(name, "600m")
    c.create("--partitions", OPTIONS.partitions, coordinators=3)
    for name in c.names:
        c.member(name) if OPTIONS.partitions > 1 else c.node(name, "--zone", "z" + name[1])
    until(lambda: is_whole(c), 120, "the cluster to start")
    return c


def is_whole(c):
    view = c.view(c.names[0])
    standbys = sum(node["role"] == "standby" for node in view.get("nodes", []))
    return (view.get("can_fail_over") and standbys == len(c.names) // OPTIONS.rows * min(3, OPTIONS.rows - 1)
            and all(z["up"] for z in view["coordinators"]) and all(node["ready"] and not node["trouble"] for node in view["nodes"])
            and all(c.read(name, "&fresh=true") == 200 for name in c.names))


def coordinator_of(c, node):
    """The coordinator that the node is connected to, or else the leading one."""
    sockets = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
    ports = {int(line.split()[3].rsplit(":")[-1]) for line in sockets if node and "pid=%d," % c.procs[node].pid in line}
    return max(c.zs, key=lambda z: (c.peer_ports(z)[0] in ports, re.findall(r"Serving as (\w+)", c.log(z))[-1:] == ["leader"]))


def cast(c, roles):
    held, names = c.roles(c.names), []
    places = {"primary": ("p", "primary"), "primary-standby": ("p", "standby"), "builder": ("a", "builder"),
              "builder-standby": ("a", "standby"), "other-builder": ("b", "builder")}
    for role in roles:
        if role in places:
            # Two nodes of one row ask each other in reads, so theirs is the link that matters most.
            fit = [n for n in c.names if (n[0], held[n]) == places[role]]
            if not fit:
                raise CannotTell("no " + role)
            names.append(max(fit, key=lambda n: (bool(names) and n[1] == names[0][1], random.random())))
        else:
            names.append(role)
    node = next((n for n in names if n in c.names), None)
    return [x for n in names for x in (c.zs if n == "coordinators" else [coordinator_of(c, node)] if n == "coordinator" else [n])]


def run_case(c, load, case):
    """Gives the case's row of the table."""
    names = cast(c, case.roles)
    excused = names if len(names) == 1 or case.fault == "swap" else []
    first, logged, since = len(load.tries), {n: len(c.log(n)) for n in c.procs}, now()

    def failures():
        return [t for t in load.tries[first:] if t.failure and t.node not in excused]

    with contextlib.nullcontext() if OPTIONS.control else FAULTS[case.fault](c, *names):
        began, clock = now(), time.strftime("%T")
        until(lambda: now() - QUIET > max([began + case.limit] + [t.ended for t in failures()]), case.limit + OVERTIME)
        dropped, lifted = dropped_packets(), now()
    whole = bool(until(lambda: c.ended() or is_whole(c), HEALING)) and not c.ended()
    healed = now()
    time.sleep(1)
    late = collections.Counter("%s at %s: %s" % (t.kind, t.node, t.failure) for t in failures() if began + case.limit < t.sent < lifted)
    problems = ["late: " + ", ".join("%s x%d" % x for x in late.most_common(4))] * bool(late) + ["not healed %s" % (c.ended() or "")] * (not whole)
    after = [t for t in failures() if t.sent > lifted]
    if problems or after:
        with open(OPTIONS.out / ("%s-%s.log" % (case.name, clock)).replace(":", "_"), "w") as log:
            print("the fault began at", clock, names, json.dumps(c.view(c.names[0])), file=log)
            log.writelines("%.1f to %.1f %s %s %s\n" % (t.sent - began, t.ended - began, t.node, t.kind, t.failure) for t in failures())
            log.writelines("== %s\n%s" % (n, c.log(n)[logged[n]:]) for n in c.procs)

    def back(kind):
        held_up = [t.ended for t in load.tries[first:] if t.kind == kind and t.node not in excused and t.sent < lifted and (t.failure or t.ended - t.sent > 1)]
        return "%.1f" % (max([began] + held_up) - began)

    cells = [case.name, " ".join(names), case.limit, "%.0f" % (lifted - began), dropped,
             back("write"), back("plain"), back("fresh"), "%.1f" % (healed - lifted), len(after)]
    say(*cells, *problems)
    return {"cells": cells, "problems": problems, "since": since, "whole": whole}


def run_cluster(todo):
    """Runs up to 30 cases on one cluster, or until it does not heal, and checks its record. Gives (rows, counts)."""
    c, rows = start_cluster(), []
    load = Load(c)
    time.sleep(15)  # The nodes are cold.
    while todo and len(rows) < 30 and all(row["whole"] for row in rows):
        rows.append(run_case(c, load, todo.pop(0)))
    load.stop()
    for name in c.names * rows[-1]["whole"]:
        until(lambda: load.ask(name, "export", {"fields": ["seller", "stock", "mark"], "fresh": True}, 0, 0, 10).status == 200, 20, "the last export")
    c.kill(*c.procs)
    broken = list(check(load.writes, load.reads, c.shortages))
    for request, promise in broken:
        problems = max(rows, key=lambda row: (row["since"] <= request.ended) * row["since"])["problems"]
        if "BROKEN: " + promise not in problems and len(problems) < 5:
            problems.append("BROKEN: " + promise)
            say("BROKEN:", promise, str(request)[:600])
    if broken:
        record = {"broken": broken[:100], "writes": load.writes, "reads": load.reads, "logs": {n: c.log(n) for n in c.procs}}
        (OPTIONS.out / time.strftime("record-%H%M%S.json")).write_text(json.dumps(record))
    subprocess.check_call(["umount", *map(c.path, c.procs)])
    shutil.rmtree(c.dir)
    counts = collections.Counter(writes=sum(w.status == 200 for w in load.writes), reads=sum(r.status == 200 for r in load.reads),
                                 fresh=sum(r.status == 200 and "fresh" in r.body for r in load.reads), broken=len(broken))
    say("checked", dict(counts))
    return rows, counts


def sweep(todo):
    OPTIONS.out.mkdir(parents=True, exist_ok=True)
    rows, counts = [], collections.Counter()
    while todo:
        more, checked = run_cluster(todo)
        rows += more
        counts.update(checked)
        failed = sum(bool(row["problems"]) for row in rows)
        summary = "%d of %d cases failed. Of %d acknowledged writes and %d served reads, and the refusals, %d broke a promise." % (
            failed, len(rows), counts["writes"], counts["reads"], counts["broken"])
        head = ["case", "servers", "limit", "fault lasted", "packets dropped",
            "writes back", "plain reads back", "fresh and token reads back", "whole again", "failed while healing", "verdict"]
        table = [head, ["---"] * len(head)] + [row["cells"] + ["; ".join(row["problems"]) or "held"] for row in rows]
        (OPTIONS.out / "table.md").write_text(
            summary + "\n\nTimes are in seconds. Requests are back when the last one has ended that failed or took over a second.\n\n"
            + "".join("| %s |\n" % " | ".join(map(str, line)) for line in table))
    return failed, summary


def run(all_cases):
    shard, shards = map(int, OPTIONS.shard.split("/"))
    chosen = [case for case in all_cases if re.search(OPTIONS.only, case.name) and (OPTIONS.partitions > 1 or "builder" not in case.name)][shard::shards]
    if OPTIONS.list or not chosen:
        print("\n".join(case.name for case in chosen) or "no case matches")
        sys.exit(0 if chosen else 2)
    if not os.environ.get("SWEEP_IS_ISOLATED"):
        isolated = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up mtu 1500 && exec "$@"', "sh"]
        os.execvpe("unshare", [*isolated, sys.executable, *sys.argv], os.environ | {"SWEEP_IS_ISOLATED": "1"})
    main(lambda _: sweep(chosen * OPTIONS.repeat))


if __name__ == "__main__":
    run(cases())
