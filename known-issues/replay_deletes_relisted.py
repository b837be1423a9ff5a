"""A put, a tombstone and a put of one version are applied, and then replayed. In the control the last put has a higher version."""
import json
from rig import CONTROL, main
from rig.kafka import DEAD, Feed, Kafka


def one(c, k, names, name, control):
    def send(rev, title):
        keys = ["%s-%d" % (name, i) for i in range(50)]
        feed.want.update(dict.fromkeys(keys, title))
        k.ask("send", topic=name, records=[[x, title and json.dumps({"title": title}), {"rev": str(rev)}] for x in keys])

    feed = Feed(c, k, names, name, tasks_max=1, version_field="rev")
    send(5, "old")
    send(5, None)
    send(6 if control else 5, "new")
    assert not feed.check("first")
    feed.do("stop")
    feed.do("offsets", "DELETE")
    feed.do("resume")
    wrong = feed.check("replayed")
    dead = [x for x in k.ask("read", topic=DEAD) if x[0].startswith(name + "-")]
    return wrong > 0, "the replay deleted %d of 50 live listings; %d dead letters" % (wrong, len(dead))


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
