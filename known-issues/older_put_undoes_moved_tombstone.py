"""Two puts of one version, an added partition, and a tombstone of that version. The second put is behind a backlog. The control adds no partition."""
import json
import time
from rig import CONTROL, main, until
from rig.kafka import DEAD, Feed, Kafka


def one(c, k, names, name, control):
    def send(rev, title):
        keys = ["%s-%d" % (name, i) for i in range(50)]
        feed.want.update(dict.fromkeys(keys, title))
        k.ask("send", topic=name, records=[[x, title and json.dumps({"title": title}), {"rev": str(rev)}] for x in keys])

    feed = Feed(c, k, names, name, version_field="rev")
    until(lambda: k.states(name) == ["RUNNING"] * 2, 60, "tasks")
    time.sleep(5)
    send(5, "first")
    assert not feed.check("first")
    feed.do("pause")
    until(lambda: k.states(name) == ["PAUSED"] * 2, 60, "the pause")
    k.ask("send", topic=name, records=[["other%s%d" % (name, i), "{}", {"rev": "1"}] for i in range(40000)])
    send(5, "second")
    time.sleep(2)
    if not control:
        feed.grow(2)
        time.sleep(4)
    send(5, None)
    feed.do("resume")
    wrong = feed.check("deleted")
    dead = [x for x in k.ask("read", topic=DEAD) if x[0].startswith(name + "-")]
    return wrong > len(dead), "%d of 50 deleted listings are there; %d dead letters" % (wrong, len(dead))


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
