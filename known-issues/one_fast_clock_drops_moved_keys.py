"""One record of another key is stamped 10 s ahead, and a partition is added while the sink is behind. In the control its timestamp is true."""
import time

from rig import CONTROL, main
from rig.kafka import Feed, Kafka


def test(c):
    feed = Feed(c, Kafka(c), c.up(1), "shop")
    feed.send(range(100), "v1")
    feed.wait()
    feed.do("pause")
    time.sleep(2)
    feed.send(["other"], "x", skew=0 if CONTROL else 10000)
    feed.send(range(100), "v2")
    feed.grow(2)
    feed.send(range(100), None)
    feed.do("resume")
    wrong = feed.check("grown")
    return wrong > 0, "%d listings are wrong beside a running sink" % wrong


main(test)
