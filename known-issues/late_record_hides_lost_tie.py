"""One poll has a tombstone and a put of one version, and then a late record of a lower one. The control has no late record."""
import json
from rig import CONTROL, main
from rig.kafka import DEAD, Feed, Kafka


def one(c, k, names, name, control):
    def send(rev, title):
        keys = ["%s-%d" % (name, i) for i in range(50)]
        feed.want.update(dict.fromkeys(keys, title))
        k.ask("send", topic=name, records=[[x, title and json.dumps({"title": title}), {"rev": str(rev)}] for x in keys])

    feed = Feed(c, k, names, name, tasks_max=1, version_field="rev")
    send(4, "old")
    assert not feed.check("first")
    feed.do("stop")
    send(5, None)
    send(5, "new")
    want = dict(feed.want)
    if not control:
        send(4, "old")
    feed.want = want
    feed.do("resume")
    wrong = feed.check("tied")
    dead = [x for x in k.ask("read", topic=DEAD) if x[0].startswith(name + "-")]
    return wrong > len(dead), "%d of 50 listings are missing; %d dead letters" % (wrong, len(dead))


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
