"""Samples what each server holds, so that a leak shows."""

import csv
import os
import time
from pathlib import Path


def _sample(pid: int, data: Path) -> list[int]:
    process = Path("/proc", str(pid))
    status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    return [int(status["RssAnon"].split()[0]) >> 10, int(status["VmRSS"].split()[0]) >> 10, int(status["Threads"]),
            len(os.listdir(process / "fd")), (process / "maps").read_bytes().count(b"\n"),
            sum(path.stat().st_blocks for path in data.rglob("*")) >> 11]


def watch(servers: list, path: Path) -> None:
    with path.open("w", buffering=1) as file:
        rows = csv.writer(file)
        rows.writerow(["seconds", "name", "pid", "anonymous_mib", "resident_mib", "threads", "open_files", "mappings", "disk_mib"])
        while True:
            for server in servers:
                try:
                    rows.writerow([int(time.monotonic()), server.name, server.process.pid, *_sample(server.process.pid, server.data)])
                except (OSError, KeyError):  # It has ended, or a file has just gone.
                    continue
            time.sleep(10)
