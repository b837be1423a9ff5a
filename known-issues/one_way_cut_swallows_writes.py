"""With partitions, a partition's standby can no longer connect to the primary, which can still connect to it.

The control cuts the same link in both directions.
"""
import threading
import time

from rig import CONTROL, main, puts, say


def test(c):
    names = c.partitioned(3)
    roles = c.roles(names)
    primary = next(n for n in names if roles[n] == "primary")
    victim = next(n for n in names if n[0] == "a" and roles[n] == "standby")
    c.write(victim, puts("x", 20))
    c.cut([victim], [primary], one_way=not CONTROL)
    answers, senders = [], []

    def send(counts):
        status, reply = c.try_write(victim, puts("y", 4), timeout=20)
        if counts:
            answers.append(reply.get("code", "saved"))

    for i in range(80):
        senders.append(threading.Thread(target=send, args=(i >= 20,)))
        senders[-1].start()
        time.sleep(0.5)
    ready = c.call(victim, "GET", "/health/ready")[0]
    for sender in senders:
        sender.join()
    say({code: answers.count(code) for code in set(answers)}, "ready:", ready)
    return answers.count("saved") < 54, "of 60 writes through %s, from 10 s after the cut, %d were saved and %d got outcome_unknown" % (
        victim, answers.count("saved"), answers.count("outcome_unknown"))


main(test)
