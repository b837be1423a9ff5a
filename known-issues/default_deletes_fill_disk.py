"""Versioned deletes are never forgotten unless a floor or a unit is set. --keep-deletes is taken and does nothing, and an empty catalogue fills its disks for good.

The disks have 32 MiB. --control also sets --version-unit.
"""
import os
import time

from rig import CONTROL, main, must, say, until


def test(c):
    for name in ("p0", "p1"):
        c.small_disk(name, "32m")
    c.up(1, "--keep-deletes", "2s", "--pin-lease", "1s")
    node = c.leader("primary")
    if CONTROL:
        must("set", "--to", c.to(node), "--version-unit", "ms")
    version = lambda: int(time.time() * 1000)
    taken, last, start = 0, time.monotonic(), time.monotonic()
    while time.monotonic() < last + 8 and time.monotonic() < start + 100 and taken < 600_000:
        if c.try_write(node, [{"delete": {"id": os.urandom(30).hex()}, "version": version()} for _ in range(1000)], 12)[0] == 200:
            taken, last = taken + 1000, time.monotonic()
        else:
            time.sleep(0.2)
    put = lambda: c.try_write(node, [{"put": {"id": "new"}, "version": version()}], 12)
    works = until(lambda: put()[0] == 200, 40)
    status = c.status(node)
    say({name: status.get(name) for name in ("version_bytes", "free_disk_bytes", "short_of_disk", "version_floor")})
    return not works, f"after {taken} deletes, with {c.status(node).get('listings')} listings and 40 s to forget them, a put gets {str(put())[:200]}"


main(test)
