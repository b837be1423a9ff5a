#!/usr/bin/env python3
"""Further cases for sweep.py, with its options: faults of a whole zone, other kinds of bad link and disk, long faults, and overlapping ones."""
import contextlib
import random
import subprocess
import time

import sweep
from sweep import FAULTS, LARGE, Case, dropping, killed, opened, say

sweep.SLOW_SYNC += """
#include <stdio.h>
ssize_t pwrite64(int fd, const void *data, size_t size, off_t at) {
  char path[500]; struct stat s; snprintf(path, sizeof path, "%s.slow", getenv("SLOW_BY"));
  for (long ms = 0; stat(path, &s) == 0 && ms < s.st_size; ms += 20) usleep(20000);
  return syscall(SYS_pwrite64, fd, data, size, at);
}
"""


def writing_in(ms):
    return lambda c, name: sweep.syncing_in(ms)(c, name + ".slow")


def zone_of(c, name):
    return [n for n in c.names if n[1] == name[1]] + [c.zs[int(name[1]) % 3]]


def apart(side_of, match="", others_of=lambda c: c.names + c.zs):
    @contextlib.contextmanager
    def fault(c, name):
        side = side_of(c, name)
        rest = [n for n in others_of(c) if n not in side]
        say(side, "apart; the leaders are", c.role("primary") + c.role("builder"))
        c.drop(opened(c, side, rest) + match + " counter", opened(c, rest, side) + match + " counter")
        yield
        c.heal()
    return fault


@contextlib.contextmanager
def refusing(c, one, other):
    c.drop()
    for match in (opened(c, [one], [other]), opened(c, [other], [one])):
        subprocess.check_call(["nft", "add rule inet rig out %s tcp flags & rst == 0 counter reject with tcp reset" % match])
    yield
    c.heal()


def lasting(fault, seconds):
    @contextlib.contextmanager
    def longer(c, *names):
        with fault(c, *names):
            quiet, overtime = sweep.QUIET, sweep.OVERTIME
            sweep.QUIET = sweep.OVERTIME = seconds
            yield
            sweep.QUIET, sweep.OVERTIME = quiet, overtime
    return longer


@contextlib.contextmanager
def chaos(c, _):
    """For 45 s, up to three faults at once, mostly of leaders. Only the record and the healing are judged."""
    end = time.time() + 45
    while time.time() < end:
        leaders = c.role("primary") + c.role("builder")
        with contextlib.ExitStack() as stack:
            for name in set(random.choices(leaders * 3 + c.names, k=3)):
                fault = random.choice(["pause", "pause", "cut", "cut", "one-way", "no-dial", "large", "hung-disk", "slow-writes", "full-disk", "kill"])
                stack.enter_context(FAULTS[fault](c, name))
                time.sleep(random.choice([0, 0.1, 1.6]))
            time.sleep(random.uniform(0.3, 3))
        time.sleep(random.uniform(0, 2.5))
    sweep.until(lambda: sweep.is_whole(c), 60)
    yield


def killed_during(fault):
    """A fault of the leading coordinator shows only when a takeover needs it."""
    @contextlib.contextmanager
    def both(c, name):
        with FAULTS[fault](c, sweep.coordinator_of(c, None)):
            time.sleep(8)
            with killed(c, name):
                yield
    return both


OF_COORDINATORS = ["hung-disk", "large", "slow-disk", "no-dial"]
FAULTS |= {"coordinator-%s+kill" % fault: killed_during(fault) for fault in OF_COORDINATORS}
OUT, BACK = " ct direction original", " ct direction reply"
FAULTS |= {
    "large-out": dropping(OUT + LARGE, BACK + LARGE), "large-in": dropping(BACK + LARGE, OUT + LARGE), "refuse": refusing,
    "slow-writes": writing_in(300), "hung-writes": writing_in(600_000), "zone-large": apart(zone_of, LARGE),
    "other-groups": lambda c, name: FAULTS["cut"](c, name, *(n for n in c.names if n[0] != name[0])),
    "group-uncoordinated": lasting(apart(lambda c, name: [n for n in c.names if n[0] == name[0]], others_of=lambda c: c.zs), 90),
    "long-cut": lasting(FAULTS["cut"], 80), "chaos": chaos}


def cases():
    yield from (Case("coordinator-%s+kill" % fault, ("primary",), 5) for fault in OF_COORDINATORS)
    for role in ("primary", "builder"):
        yield from (Case(fault, (role,), 17) for fault in ("zone-large", "large-out", "large-in"))
        yield from (Case("slow-writes", (role,), 20), Case("hung-writes", (role,), 7), Case("slow-writes", (role + "-standby",), 3))
        yield from (Case("other-groups", (role,), 5), Case("refuse", (role, role + "-standby"), 5))
    yield from (Case("refuse", ("primary", role), 5) for role in ("builder", "builder-standby"))
    yield from (Case("group-uncoordinated", ("builder",), 5), Case("long-cut", ("primary", "builder"), 5), Case("chaos", ("primary",), 3))


if __name__ == "__main__":
    sweep.run(cases())
