"""An idle cluster with heaps of 512 MiB refuses a lone search with 58 MB of hits. The control has one partition."""
import os
import time

from rig import CONTROL, main


def test(c):
    asked = c.up(1 if CONTROL else 2, index_memory="512MiB")[-1]
    for number in range(64):
        c.write("p0", [{"put": {"id": f"a{number}", "note": os.urandom(450_000).hex()}}])
    statuses = [time.sleep(2) or c.search(asked, limit=64)[0] for _ in range(8)]
    return statuses.count(429) > 1, f"eight searches, one at a time, got {statuses}"


main(test)
