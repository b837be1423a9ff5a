"""A patch is compacted unread, on a worker where the sink cannot link its reader of batches. Then the topic's lag is raised.

The reader's class is taken out of the plug-in, which fails just where a worker of Kafka 4.1 does. The control keeps it.
"""
import glob
import time
import zipfile

from rig import CONTROL, main, until
from rig.kafka import BUILT, Feed, Kafka


def without_reader(c):
    with zipfile.ZipFile(glob.glob(BUILT + "/tessera-kafka-*.zip")[0]) as whole, zipfile.ZipFile(c.path("sink.zip"), "w") as out:
        for name in whole.namelist():
            if "tessera-kafka" not in name.split("/")[-1]:
                out.writestr(name, whole.read(name))
                continue
            with zipfile.ZipFile(whole.open(name)) as jar, out.open(name, "w") as file, zipfile.ZipFile(file, "w") as less:
                for entry in jar.namelist():
                    if not entry.endswith("/BatchReader.class"):
                        less.writestr(entry, jar.read(entry))
    return c.path("sink.zip")


def test(c):
    k = Kafka(c, plugin=None if CONTROL else without_reader(c))
    config = {"cleanup.policy": "compact", "segment.ms": 100, "min.cleanable.dirty.ratio": 0.0001}
    feed = Feed(c, k, c.up(1), "t", config=config, operation="patch", tasks_max=1)
    c.write("p0", [{"put": {"id": "t-0", "title": "kettle"}}])
    feed.send([0], "first")
    feed.check("before")
    feed.do("stop")
    k.ask("send", topic="t", records=[["t-0", '{"stock": 7}']])
    for title in ("second", "third", "last"):
        time.sleep(0.4)
        feed.send([0], title)
    until(lambda: not any("stock" in record[1] for record in k.ask("read", topic="t")), 60, "the compaction")
    feed.do("resume")
    feed.check("after the compaction")
    k.ask("set", topic="t", name="min.compaction.lag.ms", value="604800000")
    feed.do("stop")
    feed.do("resume")
    feed.check("after the lag was raised")
    return not feed.failed, "the task is %s" % k.states("t")


main(test)
