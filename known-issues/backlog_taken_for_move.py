"""A topic of 16 partitions that never grew has a backlog of 2.4 million records. Its first records came two seconds apart. One sink has default versions and meets a record that is five minutes ahead. Another has version.field and meets tombstones with their puts' versions. The control's backlog is 100,000."""
import json
import time
from rig import CONTROL, main, say, until
from rig.kafka import DEAD, Feed, Kafka


def one(c, k, names, name, control):
    def send(rev, title):
        keys = ["%s-%d" % (name, i) for i in range(50)]
        feed.want.update(dict.fromkeys(keys, title))
        k.ask("send", topic=name, records=[[x, title and json.dumps({"title": title}), {"rev": str(rev)}] for x in keys])

    feed = Feed(c, k, names, name, partitions=16, tasks_max=1, version_field="rev", consumer_override_max_partition_fetch_bytes=100000)
    feed.send(["first"], "first")
    time.sleep(2)
    send(5, "old")
    assert not feed.check("first")
    feed.do("stop")
    feed.send(["fast"], "ahead", skew=300000)
    send(5, None)
    for n in range(1 if control else 24):
        k.ask("send", topic=name, records=[["x%d" % (i % 5000), "{}", {"rev": str(n * 100000 + i)}] for i in range(100000)])
    say("sent")
    feed.do("resume")
    until(lambda: min(x[0] for x in k.ask("offsets", group="connect-" + name).values()) > 100, 90, "the tombstones")
    wrong = feed.check("deleted", 1)
    feed.do("stop")
    dead = [x for x in k.ask("read", topic=DEAD) if x[0].startswith(name + "-")]
    k.sink(names, name + "2", topics=name, tasks_max=1, consumer_override_max_partition_fetch_bytes=100000)
    until(lambda: "FAILED" in k.states(name + "2") or k.lag(name, name + "2") == 0, 60)
    failed = [t["trace"].split("Caused by")[-1][:300] for t in k.tasks(name + "2") if t["state"] == "FAILED"]
    return wrong > 0 or bool(failed), "version.field: %d of 50 deleted listings stay, %d dead letters; default versions: %s" % (wrong, len(dead), failed or "running")


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
