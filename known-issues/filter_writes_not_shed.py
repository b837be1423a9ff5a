"""With partitions, 400 clients each send one `patch_where` that must be indexed ahead (a keyword of 30,000 listings).

limits.md: 16 batches may wait to be indexed ahead, and further ones get `overloaded`.
--control has no partitions.
"""
import collections
import threading
import time

from rig import CONTROL, CannotTell, lines, main, say, until

BATCHES, WAIT = 400, 20


def test(c):
    c.up(1 if CONTROL else 2, flags="-Xms128m -XX:ActiveProcessorCount=2", index_memory="512MiB")
    for start in range(0, 30000, 5000):
        c.write("p0", [{"put": {"id": "k%d" % i, "seller": "s1", "title": "red kettle %d" % i, "description": "stainless steel " * 10}} for i in range(start, start + 5000)])
    primary, answers = c.role("primary")[0], collections.Counter()

    def send(i):
        answers[c.call(primary, "POST", "/v1/writes", lines([{"patch_where": {"seller": "s1"}, "set": {"tags": ["sale-%d" % i]}}]), timeout=400)[0]] += 1

    start = time.time()
    for i in range(3):
        send(i)
    alone = (time.time() - start) / 3
    if answers.pop(200, 0) != 3:
        raise CannotTell("batches alone got %s" % dict(answers))
    for i in range(BATCHES):
        threading.Thread(target=send, args=(i,), daemon=True).start()
    for _ in range(WAIT // 10):
        if until(lambda: sum(answers.values()) == BATCHES, 10):
            break
        say(dict(answers))
    waiting = BATCHES - sum(answers.values())
    return waiting > 100 and not answers[429], "one alone takes %.1f s; of %d at once, within %d s %d were applied and %d got 429, and %d still wait" % (
        alone, BATCHES, WAIT, answers[200], answers[429], waiting)


main(test)
