"""The store applies the delete of `tessera.lock`, and its answer is lost. The SDK's repeat then deletes the lock of the next `take`, which had been waiting.

A third `take` then runs beside the second, which prunes its files. No request is held for over 6 s. --control: the answer arrives.
"""
import threading
import time

from rig import CONTROL, main
from rig.s3 import HOOKS, VERIFY, begin, end, relist, run, start_store, take


def test(c):
    start_store()
    c.plain(2)
    relist(c, "n0", "one")
    events = {name: threading.Event() for name in ("unlocking", "b waits", "b locked", "repeated", "c waits", "b lists", "c describes", "b deleted")}
    lost, lists = [], []

    def before(who, method, key):
        lock = key.endswith("tessera.lock")
        if who == "a" and method == "DELETE" and lock:
            if not lost:
                events["unlocking"].set()
            else:
                events["repeated"].set()
        if who == "b" and method == "HEAD" and lock and not events["b waits"].is_set():
            events["b waits"].set()
            events["unlocking"].wait(25)
            time.sleep(0.1)
        if who == "c" and method == "HEAD" and lock and not events["c waits"].is_set():
            events["c waits"].set()
            (events["b deleted"] if CONTROL else events["repeated"]).wait(25)
            time.sleep(0.1)
        if who == "b" and method == "PUT" and "/backup-" in key:
            events["b locked"].set()
            lists.append(0)
        if who == "b" and method == "GET" and not key and lists:
            lists[0] += 1
            if lists[0] == 2 and not CONTROL:  # The list of files to prune.
                relist(c, "n0", "three")
                events["b lists"].set()
                events["c describes"].wait(4)
        if who == "c" and method == "PUT" and lock and not CONTROL:
            events["b lists"].wait(5)
        if who == "c" and method == "PUT" and "/backup-" in key:
            events["c describes"].set()
            events["b deleted"].wait(3)
        if who == "b" and method == "DELETE" and lock:
            events["b deleted"].set()

    def loses_answer(key):
        if key.endswith("tessera.lock") and not lost and not CONTROL:
            lost.append(key)
            events["b locked"].wait(6)
            return True

    HOOKS.update(before=before, loses_answer=loses_answer)
    for who in "bc":  # Their first request waits, which stands for their being started at these moments.
        begin(c, who, *take(c, "n0"))
        events[who + " waits"].wait(30)
    begin(c, "a", *take(c, "n0"))
    codes = {who: end(c, who)[0] for who in "abc"}
    code, out = run(c, "verify", *VERIFY)
    return code != 0, "the takes exit with %s, and verify then with %d: %s" % (codes, code, out[-250:])


main(test)
