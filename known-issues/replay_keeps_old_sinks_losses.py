"""0.4.0's sink drops changes as a topic grows. After an upgrade, a full replay should bring them back.

The control has this release throughout. OLD_SINK is the absolute path of 0.4.0's zip,
which `mvn -pl kafka -am -DskipTests package` leaves in kafka/target of a checkout of b0401fef.
"""
import os

from rig import CONTROL, TESSERA, CannotTell, earlier, main, until
from rig.kafka import DEAD, Feed, Kafka

WITH_ORIGIN = [{"delete": {"id": "probe"}, "version": 1, "origin": {"log": 1, "offset": 1}}]


def test(c):
    if not CONTROL and "OLD_SINK" not in os.environ:
        raise CannotTell("set OLD_SINK to the path of tessera-kafka-0.4.0.zip")
    k = Kafka(c, plugin=None if CONTROL else os.environ["OLD_SINK"])
    c.program = TESSERA if CONTROL else earlier("b0401fef")
    names = c.up(1, size=3)
    feed = Feed(c, k, names, "moved")
    feed.send(range(200), "a")
    feed.send(range(175, 200), None)  # For the others, the order of the replay decides.
    feed.wait()
    feed.grow(2)
    feed.send(range(150, 200), "b")
    dropped = feed.check("before")

    feed.do("stop")
    c.program = TESSERA
    if not CONTROL:
        for name in names:
            c.stop(name)
        for name in names:
            c.node(name)
        c.settle(names, fail_over=True)
    until(lambda: c.try_write("p0", WITH_ORIGIN)[0] == 200, 90, "origins")
    k.workers[0].terminate()
    k.workers[0].wait()
    k.install()
    k.worker(0)
    feed.do("resume")
    feed.send(range(200, 220), "c")
    feed.check("upgraded")

    feed.do("stop")
    feed.do("offsets", "DELETE")
    feed.do("config", "PATCH", {"version.or.equal": "true"})
    feed.do("resume")
    wrong = feed.check("replayed")
    return wrong > 0, "%d listings were wrong, and %d are after the replay; %d dead letters" % (dropped, wrong, len(k.ask("read", topic=DEAD)))


main(test)
