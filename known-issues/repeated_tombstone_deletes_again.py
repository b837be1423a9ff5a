"""With version.field, listings are deleted, then put over HTTP with no version, and the topic is replayed. No versions tie. The control only restarts."""
import json
import time
from rig import CONTROL, main
from rig.kafka import DEAD, Feed, Kafka


def one(c, k, names, name, control):
    def send(rev, title):
        keys = ["%s-%d" % (name, i) for i in range(50)]
        feed.want.update(dict.fromkeys(keys, title))
        k.ask("send", topic=name, records=[[x, title and json.dumps({"title": title}), {"rev": str(rev)}] for x in keys])

    feed = Feed(c, k, names, name, tasks_max=1, version_field="rev")
    send(5, "old")
    send(6, None)
    assert not feed.check("deleted")
    c.write("p0", [{"put": {"id": x, "title": "relisted"}} for x in feed.want])
    feed.want = dict.fromkeys(feed.want, "relisted")
    feed.do("stop")
    if not control:
        feed.do("offsets", "DELETE")
    feed.do("resume")
    time.sleep(3)
    wrong = feed.check("replayed")
    dead = [x for x in k.ask("read", topic=DEAD) if x[0].startswith(name + "-")]
    return wrong > 0, "%d of 50 live listings were deleted; %d dead letters" % (wrong, len(dead))


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
