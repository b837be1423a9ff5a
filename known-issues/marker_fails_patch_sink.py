"""A sink of patches reads a transaction's marker in a compacted topic that has lost nothing. The control has no transaction."""
from rig import CONTROL, main, until
from rig.kafka import Feed, Kafka


def test(c):
    k = Kafka(c)
    feed = Feed(c, k, c.up(1), "t", config={"cleanup.policy": "compact"}, operation="patch", tasks_max=1)
    c.write("p0", [{"put": {"id": "t-0", "title": "kettle"}}])
    feed.send([0], "first")
    feed.check("before")
    k.ask("send" if CONTROL else "transact", topic="t", records=[["t-0", '{"price": 1}']])
    feed.send([0], "last")
    until(lambda: k.lag("t", "t") == 0 or "FAILED" in k.states("t"), 60, "the task")
    feed.check("after")
    return feed.failed, "the task is %s" % k.states("t")


main(test)
