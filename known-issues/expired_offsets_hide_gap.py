"""A connector is stopped until Kafka has dropped both its offsets and the records since. In the control it resumes before the offsets expire."""
from rig import CONTROL, main, until
from rig.kafka import Feed, Kafka


def test(c):
    k = Kafka(c, {"offsets.retention.minutes": 1, "offsets.retention.check.interval.ms": 1000,
                  "log.retention.check.interval.ms": 1000, "log.initial.task.delay.ms": 1000})
    feed = Feed(c, k, c.up(1), "shop")
    feed.send(range(100), "v1")
    feed.wait()
    feed.do("stop")
    feed.send(range(100), None)
    k.ask("set", topic="shop", name="retention.ms", value="1000")
    until(lambda: not k.ask("read", topic="shop"), 40, "retention")
    k.ask("set", topic="shop", name="retention.ms", value="600000")
    for group in () if CONTROL else ("connect-shop", "connect-shop-checkpoints"):
        until(lambda: not k.ask("offsets", group=group), 90, "the offsets to expire")
    feed.do("resume")
    feed.send([200], "v2")
    wrong = feed.check("resumed")
    return wrong > 0, "%d listings are wrong beside a running sink" % wrong


main(test)
