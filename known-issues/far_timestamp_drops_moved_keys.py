"""One record of another key is stamped two hours ahead, which the topic allows, as Kafka 3 did by default. Keys then move while the sink is stopped. In the control it is 30 minutes ahead."""
from rig import CONTROL, main
from rig.kafka import DEAD, Feed, Kafka


def one(c, k, names, name, control):
    feed = Feed(c, k, names, name, config={"message.timestamp.after.max.ms": str(2 ** 63 - 1)})
    feed.send(range(50), "first")
    assert not feed.check("first")
    feed.do("stop")
    feed.send(["fast"], "ahead", skew=1800000 if control else 7200000)
    k.ask("send", topic=name, records=[["other%d" % i, "{}"] for i in range(40000)])
    feed.send(range(50), "old")
    feed.grow(2)
    feed.send(range(25), "new")
    feed.send(range(25, 50), None)
    feed.do("resume")
    wrong = feed.check("moved")
    dead = [x for x in k.ask("read", topic=DEAD) if x[0].startswith(name + "-")]
    feed.send(range(50), "again")
    return wrong > 0, "%d of 50 listings are wrong, with %d dead letters; %d once all are sent again" % (wrong, len(dead), feed.check("sent again"))


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
