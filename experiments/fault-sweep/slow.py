#!/usr/bin/env python3
"""Cases of slowness for sweep.py, with its options. Each prints when every node changed its role or readiness.

The record is checked as in sweep.py. Only the slow node is excused, so a case that kills another may be called late for that alone.
"""
import contextlib
import os
import subprocess
import threading
import time

import sweep
from sweep import FAULTS, Case, killed, now, paused, say, syncing_in

HELD = 15


def threads_of(c, name):
    return [int(thread) for thread in os.listdir("/proc/%d/task" % c.procs[name].pid)]


def confine(c, name, cores):
    for thread in threads_of(c, name):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


@contextlib.contextmanager
def starved(c, name):
    """It shares one core with busy loops."""
    cores = os.sched_getaffinity(0)
    loops = [subprocess.Popen(["taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"]) for _ in range(16)]
    try:
        confine(c, name, {max(cores)})
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
    confine(c, name, cores)


@contextlib.contextmanager
def each(fault, c, names):
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(fault(c, name))
        yield


def peers_of(c, name):
    return [n for n in c.names if n[0] == name[0] and n != name]


def all_slow(c, _):
    return each(syncing_in(200), c, c.names)


def most_slow(c, name):
    return each(syncing_in(200), c, [n for n in c.names if n != name])


@contextlib.contextmanager
def in_bursts(c, name):
    """Slow for 3 s, and sound for 3 s."""
    done = threading.Event()

    def repeat():
        while not done.wait(3):
            with syncing_in(200)(c, name):
                done.wait(3)

    thread = threading.Thread(target=repeat)
    thread.start()
    yield
    done.set()
    thread.join()


def slow_then(fault, of_all_peers=False):
    """The node has left the rotation when the fault strikes its leader, or all the rest of its group."""
    @contextlib.contextmanager
    def both(c, name):
        with syncing_in(200)(c, name):
            time.sleep(6)
            peers = peers_of(c, name)
            leaders = [n for n, role in c.roles(peers).items() if role in ("primary", "builder")]
            with fault(c, *(peers if of_all_peers else leaders[:1])):
                yield
    return both


@contextlib.contextmanager
def killed_in_handover(c, name):
    with syncing_in(400)(c, name):
        seen = c.log(name).count("This primary is slow")
        sweep.until(lambda: c.log(name).count("This primary is slow") > seen, 20)
        with killed(c, name):
            yield


def watched(fault):
    @contextlib.contextmanager
    def watching(c, *names):
        done, began, changes = threading.Event(), now(), {name: [] for name in c.names}

        def watch(name):
            while not done.wait(0.25):
                ready, status = c.call(name, "GET", "/health/ready", timeout=2)[0], c.call(name, "GET", "/v1/status", timeout=2)[1]
                state = "%s/%s" % (status.get("role") if isinstance(status, dict) else None, ready)
                if not changes[name] or changes[name][-1][1] != state:
                    changes[name].append((round(now() - began, 1), state))

        threads = [threading.Thread(target=watch, args=[name], daemon=True) for name in c.names]
        for thread in threads:
            thread.start()
        with fault(c, *names):
            limits = sweep.OVERTIME
            sweep.OVERTIME = 0
            yield
            sweep.OVERTIME = limits
            done.set()
        for name, seen in changes.items():
            say("   ", name, *("%s %s," % change for change in seen))
    return watching


SLOW = {"syncs": syncing_in(200), "starved": starved, "all-slow": all_slow, "most-slow": most_slow, "bursts": in_bursts,
        "slow+leader-killed": slow_then(killed), "slow+leader-paused": slow_then(paused), "slow+rest-killed": slow_then(killed, True),
        "killed-in-handover": killed_in_handover, "calm": lambda c, name: contextlib.nullcontext()}
FAULTS |= {name: watched(fault) for name, fault in SLOW.items()}


def cases():
    yield from (Case(fault, ("primary",), HELD) for fault in ("calm", "all-slow"))
    for role in ("builder", "primary"):
        yield from (Case(fault, (role + "-standby",), HELD) for fault in ("slow+leader-killed", "slow+rest-killed"))
        yield from (Case(fault, (role,), HELD) for fault in ("syncs", "killed-in-handover"))
    yield from (Case(fault, ("primary",), HELD) for fault in ("most-slow", "starved"))
    yield from (Case(fault, ("primary-standby",), 2 * HELD if fault == "bursts" else HELD) for fault in ("bursts", "slow+leader-paused"))


if __name__ == "__main__":
    sweep.run(cases())
