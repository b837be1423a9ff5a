"""With partitions, a feed sends small batches with `invalid=skip`. Each has one `patch_where`, and lines that are not JSON.
They come faster than writes by filter are done, and so wait, well within the 1,000 and 64 MiB that may.

limits.md: from 512 MiB up, all that requests may hold adds up to less than the heap, and what finds no room gets `overloaded`.
--control has blank lines in the place of the invalid ones. --one-partition has the same batches, and no partitions.
"""
import collections
import os
import re
import sys
import threading
import time

from rig import CONTROL, CannotTell, lines, main, until

BATCHES = int(os.environ.get("BATCHES", "400"))


def fullest(c):
    """The greatest share of a heap that a full collection has left in use."""
    found = re.findall(r"Pause Full.*->(\d+)M\((\d+)M\)", "".join(map(c.log, c.names)))
    return max((int(used) / int(size) for used, size in found), default=0)


def test(c):
    c.up(1 if "--one-partition" in sys.argv else 2, flags="-Xlog:gc -Xms128m -XX:ActiveProcessorCount=2", index_memory="512MiB")
    for start in range(0, 30000, 5000):
        c.write("p0", [{"put": {"id": "k%d" % i, "seller": "s1", "title": "red kettle %d" % i, "description": "stainless steel " * 10}} for i in range(start, start + 5000)])
    primary, answers = c.role("primary")[0], collections.Counter()

    def send(i):
        body = lines([{"patch_where": {"seller": "s1"}, "set": {"tags": ["sale-%d" % i]}}]) + ("\n   " if CONTROL else "\n\u6c34").encode() * 9999
        status, _ = c.call(primary, "POST", "/v1/writes?invalid=skip", body, raw=True, timeout=300)
        answers[status] += 1

    epoch = c.status(primary).get("epoch")
    send(0)
    if answers != {200: 1}:
        raise CannotTell("one batch alone got %s" % dict(answers))
    sent = 1
    end = time.time() + 110
    while sent < BATCHES and not c.ended() and time.time() < end:
        threading.Thread(target=send, args=(sent,), daemon=True).start()
        sent += 1
        if sent % 2 == 0:
            # Waits until the primary has read those, so that they queue for their filters and not for a parser.
            c.call(primary, "POST", "/v1/writes", b"x" * 10000, timeout=15)
            time.sleep(0.05)
    ended = until(c.ended, 10)
    epochs = max(c.status(n).get("epoch", epoch) for n in c.names if n[0] == primary[0]) - epoch
    return bool(ended) or fullest(c) > 0.9, (
        "%d batches of 40 kB got %s so far; a full collection left %.0f%% of a heap in use; takeovers: %d; nodes that ended: %s"
        % (sent, dict(answers), 100 * fullest(c), epochs, ended or "none"))


main(test)
