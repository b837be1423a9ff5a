"""A record whose clock is 5 s fast is filtered out, and a later one of its key is written. The topic is replayed without the filter.

The control has right clocks.
"""
import time

from rig import CONTROL, main
from rig.kafka import Feed, Kafka

TRANSFORMS = "org.apache.kafka.connect.transforms."


def test(c):
    k = Kafka(c)
    feed = Feed(c, k, c.up(1), "t", tasks_max=1, transforms="f", transforms_f_type=TRANSFORMS + "Filter", transforms_f_predicate="p",
                predicates="p", predicates_p_type=TRANSFORMS + "predicates.HasHeaderKey", predicates_p_name="draft")
    feed.send([1], "first")
    feed.check("before")
    k.ask("send", topic="t", records=[["t-0", '{"title": "draft"}', {"draft": "yes"}]], skew=0 if CONTROL else 5000)
    feed.send([0], "last")
    feed.check("filtered")
    feed.do("stop")
    feed.do("offsets", "DELETE")
    feed.do("config", "PATCH", {"transforms": ""})
    feed.do("resume")
    time.sleep(4)
    feed.check("replayed")
    return feed.failed, "the task is %s" % k.states("t")


main(test)
