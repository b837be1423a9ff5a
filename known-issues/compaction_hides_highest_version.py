"""While the sink is stopped, Kafka compacts each key's highest version in favour of a late one. The control has no compaction."""
import time

from rig import CONTROL, main, until
from rig.kafka import Feed, Kafka

COMPACTED = {"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.001}


def test(c):
    k = Kafka(c)
    feed = Feed(c, k, c.up(1), "late", config={} if CONTROL else COMPACTED, tasks_max=1, version_field="rev")
    feed.send(range(20), "old")
    feed.check("before")
    feed.do("stop")
    feed.send(range(10), "new")
    k.ask("send", topic="late", records=[["late-%d" % i, '{"title": "late", "rev": 1}'] for i in range(10)])

    def removed():
        feed.send([19], "filler")
        return not any("new" in record[1] for record in k.ask("read", topic="late"))

    if not CONTROL:
        until(removed, 90, "Kafka to remove the records")
    feed.do("resume")
    time.sleep(8)
    wrong = feed.check("after")
    return wrong > 0, "%d listings are wrong beside a running task" % wrong


main(test)
