"""topics.regex matches the connector's name, and so the sink's new topic. In the control it does not."""
import time
from rig import CONTROL, main
from rig.kafka import Feed, Kafka


def one(c, k, names, name, control):
    feed = Feed(c, k, names, name, tasks_max=1, topics=None, topics_regex=("" if control else ".*") + name + ".*",
                errors_tolerance=None, errors_deadletterqueue_topic_name=None)
    feed.send(range(50), "first")
    time.sleep(10)
    feed.check("first")
    return feed.failed, "the task is %s" % k.states(name)


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
