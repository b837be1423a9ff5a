"""A compacted topic, a minute old, is written in transactions. Both nodes restart, one with an empty disk, so seq jumps. Then the topic is replayed.

The control sends without transactions. With `whole` no node restarts.
"""
import time

from rig import ARGUMENTS, CONTROL, main
from rig.kafka import Feed, Kafka


def test(c):
    k = Kafka(c)
    names = c.up(1)
    feed = Feed(c, k, names, "t", 1, {"cleanup.policy": "compact"}, tasks_max=1)
    k.ask("send" if CONTROL else "transact", topic="t", records=[["t-x", '{"title": "first"}']])
    feed.send(range(5), "first")
    feed.check("before")
    if "whole" not in ARGUMENTS:
        c.kill(*names)
        c.wipe("p1")
        for n in names:
            c.node(n)
        c.settle(names)
    feed.send(range(5), "second")
    feed.check("restarted")
    feed.do("stop")
    feed.do("offsets", "DELETE")
    feed.do("resume")
    time.sleep(4)
    feed.check("replayed")
    return feed.failed, "the task is %s" % k.states("t")


main(test)
