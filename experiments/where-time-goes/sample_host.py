#!/usr/bin/env python3
"""Usage: sample_host.py PID_FILE [HOST:PORT]

Prints a line of JSON every five seconds: the machine's counters, the processor time of one process's threads
by their names, and a node's status.
"""
import json
import re
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

STATUS = ("role", "serving", "listings", "segments", "merges", "disk_bytes")


def threads(pid_file: Path) -> tuple[Counter[str], Counter[str]]:
    """Milliseconds on a core, and milliseconds spent waiting for one."""
    running: Counter[str] = Counter()
    waiting: Counter[str] = Counter()
    for task in Path("/proc", pid_file.read_text().strip(), "task").glob("*") if pid_file.exists() else []:
        try:
            name = re.sub(r"[-#\d ]+$", "", (task / "comm").read_text().strip())
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
        except OSError:  # The thread has ended.
            continue
        running[name] += ran // 1_000_000
        waiting[name] += waited // 1_000_000
    return running, waiting


def status(address: str) -> dict[str, object]:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/v1/status", timeout=1) as answer:
            return {name: value for name, value in json.load(answer).items() if name in STATUS}
    except OSError:
        return {}


def rows(file: str, pattern: str) -> dict[str, list[int]]:
    found = re.findall(rf"^[ \d]*?({pattern}):? +([\d ]+)$", Path(file).read_text(), re.MULTILINE)
    return {name: [int(number) for number in numbers.split()] for name, numbers in found}


while True:
    running, waiting = threads(Path(sys.argv[1]))
    print(json.dumps({
        "time": time.time(),
        "cpu": rows("/proc/stat", "cpu")["cpu"],
        "net": {name: [row[0], row[8]] for name, row in rows("/proc/net/dev", r"[a-z]\w*").items()},
        "disk": {name: [row[2], row[6], row[9]] for name, row in rows("/proc/diskstats", r"[sv]d[a-z]|nvme\dn\d").items()},
        "running": running,
        "waiting": waiting,
        "status": status(sys.argv[2]) if len(sys.argv) > 2 else {},
    }, separators=(",", ":")), flush=True)
    time.sleep(5)
