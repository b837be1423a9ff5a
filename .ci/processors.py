"""Shares the processors among the jobs of the suite."""
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

CGROUPS = Path("/sys/fs/cgroup")
# The first version of cgroups has a tree for each controller.
CPU_TREE = CGROUPS / "cpu" if (CGROUPS / "cpu" / "tasks").exists() else CGROUPS


def busy_share(seconds: float) -> float:
    """Watches this process's cores for so long. Time that the host took from them counts as busy."""
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}

    def idle_and_all() -> tuple[int, int]:
        rows = [[int(ticks) for ticks in row[1:9]]
                for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in mine]
        return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))

    idle_before, all_before = idle_and_all()
    time.sleep(seconds)
    idle, everything = idle_and_all()
    return 1 - (idle - idle_before) / (everything - all_before)


@contextmanager
def own_share(name: str, is_idle: bool) -> Iterator[list[str]]:
    """Gives the start of a command that runs in a cgroup of its own, and kills what that leaves behind.

    The kernel otherwise shares the cores by session. Each server has its own, so a test that starts a dozen
    would starve the clusters of the other tests. Where no cgroup can be made, the command runs without one.
    """
    group = CPU_TREE / f"tessera-{os.getpid()}-{name.replace('/', '.')}"
    try:
        group.mkdir()
    except OSError:
        yield []
        return
    members = group / "cgroup.procs"
    try:
        if is_idle and (group / "cpu.idle").exists():
            (group / "cpu.idle").write_text("1")
        yield ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(members)]
    finally:
        for pid in members.read_text().split():
            with suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        for _ in range(100):
            with suppress(OSError):
                group.rmdir()
                break
            time.sleep(0.1)
