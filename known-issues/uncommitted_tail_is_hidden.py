"""The sink writes 10 records, and the broker dies before their offsets are committed. It loses them, and gives their offsets to other keys.

With `worker`, the worker dies too. With `commits`, the broker also loses all that the sink has told it since the first records.
In the control nothing is lost.
"""
import glob
import os
import time

from rig import ARGUMENTS, CONTROL, main, until
from rig.kafka import Feed, Kafka
from rig.programs import HERE, STARTED


class WithDefaultCommits(Kafka):
    def properties(self, name, settings):
        super().properties(name, {k: v for k, v in settings.items() if k != "offset.flush.interval.ms"})


def lose_tail(c, kills_worker, loses_commits, partitions=1):
    k = WithDefaultCommits(c)
    broker = next(p for p in STARTED if "kafka.Kafka" in p.args)
    feed = Feed(c, k, c.up(partitions), "t", tasks_max=1)

    def title(i):
        return c.get("p0", "/v1/listings/t-%d?fresh=true" % i).get("listing", {}).get("title")

    feed.send(range(20), "first")
    until(lambda: k.lag("t", "t") == 0, 80, "a commit")
    topics = ["t"] + ["__consumer_offsets", "connect-t-tessera-checkpoints"] * loses_commits
    sizes = {log: os.path.getsize(log) for topic in topics for log in glob.glob("%s/data/%s-0/*.log" % (k.dir, topic))}
    feed.send(range(10), "lost")
    end = time.monotonic() + 30
    while title(9) != "lost" and time.monotonic() < end:
        time.sleep(0.005)
    for p in [broker, k.tool] + [k.workers[0]] * kills_worker:
        p.kill()
    broker.wait()
    if not CONTROL:
        for log, size in sizes.items():
            os.truncate(log, size)
        feed.want = dict.fromkeys(feed.want, "first")
    k.java("broker", "kafka.Kafka", "broker.properties")
    k.tool = k.java("tool", HERE / "KafkaTool.java", k.broker, pipes=True)
    feed.send(range(20, 40), "third")
    if kills_worker:
        k.worker(0)
    until(lambda: k.rest("GET", "/health")[0] == 200, 120, "the worker")
    until(lambda: title(39) or "FAILED" in k.states("t"), 120, "the task")
    wrong = feed.check("after", 10)
    if feed.failed:
        k.rest("POST", "/connectors/t/tasks/0/restart")
        time.sleep(15)
        wrong = feed.check("restarted", 10)
    return wrong > 0 or (CONTROL and feed.failed), "the task is %s, and hides %d wrong listings" % (k.states("t"), wrong)


if __name__ == "__main__":
    main(lambda c: lose_tail(c, "worker" in ARGUMENTS, "commits" in ARGUMENTS))
