"""A real Kafka broker and Connect workers, with the sink as their plug-in.

The jars come from kafka/target, after `mvn -pl kafka -am -DskipTests pre-integration-test`.
"""
import glob
import json
import os
import shutil
import subprocess
import time
import zipfile

from .case import PORT, CannotTell, say, until
from .programs import CHECKOUT, HERE, JDK, STARTED
from .requests import call

BUILT = str(CHECKOUT / "kafka" / "target")
BYTES = "org.apache.kafka.connect.converters.ByteArrayConverter"
DEAD = "listings-rejected"


class Kafka:
    def __init__(self, cluster, broker={}, plugin=None):
        if not glob.glob(BUILT + "/tessera-kafka-*.zip") or not os.path.isdir(BUILT + "/kafka-itself"):
            raise CannotTell("kafka/target is not built")
        self.c, self.dir, self.workers = cluster, cluster.path("kafka"), {}
        os.makedirs(self.dir)
        self.broker = "127.0.0.1:%d" % (PORT + 70)
        self.properties("broker", {
            "process.roles": "broker,controller", "node.id": 1, "log.dirs": "data", "controller.listener.names": "CONTROLLER",
            "listeners": "PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d" % (self.broker, PORT + 71),
            "controller.quorum.voters": "1@127.0.0.1:%d" % (PORT + 71), "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 1, "transaction.state.log.replication.factor": 1, "transaction.state.log.min.isr": 1,
            "group.initial.rebalance.delay.ms": 0, "auto.create.topics.enable": "false", "log.cleaner.backoff.ms": 1000, "log.cleaner.dedupe.buffer.size": 16000000, **broker})
        if self.java("format", "kafka.tools.StorageTool", "format", "--cluster-id=ZmFrZS1jbHVzdGVyLWlkMQ", "-c", "broker.properties").wait():
            raise CannotTell("could not format the broker")
        self.java("broker", "kafka.Kafka", "broker.properties")
        self.install(plugin)
        self.tool = self.java("tool", HERE / "KafkaTool.java", self.broker, pipes=True)
        self.worker(0)

    def install(self, plugin=None):
        """A sink's zip, by default this release's. No worker may be running."""
        shutil.rmtree(self.dir + "/plugins", ignore_errors=True)
        zipfile.ZipFile(plugin or glob.glob(BUILT + "/tessera-kafka-*.zip")[0]).extractall(self.dir + "/plugins")

    def properties(self, name, settings):
        with open("%s/%s.properties" % (self.dir, name), "w") as f:
            f.writelines("%s=%s\n" % each for each in settings.items())

    def java(self, name, *args, pipes=False):
        with open("%s/%s.log" % (self.dir, name), "a") as log:
            p = subprocess.Popen([*JDK, "-Xmx700m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData",
                                  "-Dorg.slf4j.simpleLogger.showDateTime=true", "-cp", BUILT + "/kafka-itself/*", *args],
                                 cwd=self.dir, stdin=subprocess.PIPE if pipes else subprocess.DEVNULL, stdout=subprocess.PIPE if pipes else log,
                                 stderr=log, encoding="utf-8")
        STARTED.append(p)
        return p

    def worker(self, i):
        string = "org.apache.kafka.connect.storage.StringConverter"
        self.properties("worker%d" % i, {
            "bootstrap.servers": self.broker, "listeners": "http://127.0.0.1:%d" % (PORT + 72 + i), "group.id": "workers",
            "plugin.path": self.dir + "/plugins", "plugin.discovery": "service_load", "key.converter": string, "value.converter": string,
            "config.storage.topic": "configs", "config.storage.replication.factor": 1, "offset.storage.topic": "offsets",
            "offset.storage.replication.factor": 1, "offset.storage.partitions": 1, "status.storage.topic": "statuses",
            "status.storage.replication.factor": 1, "status.storage.partitions": 1, "offset.flush.interval.ms": 500,
            "scheduled.rebalance.max.delay.ms": 0, "consumer.session.timeout.ms": 10000})
        self.workers[i] = self.java("worker%d" % i, "org.apache.kafka.connect.cli.ConnectDistributed", "worker%d.properties" % i)

    def ask(self, do, **more):
        self.tool.stdin.write(json.dumps(dict(more, do=do)) + "\n")
        self.tool.stdin.flush()
        answer = json.loads(self.tool.stdout.readline())
        if "error" in answer:
            raise CannotTell("kafka %s: %s" % (do, answer["error"]))
        return answer["ok"]

    def rest(self, method, path, body=None, worker=0):
        return call(PORT + 72 + worker, method, path, body, {"Content-Type": "application/json"}, timeout=100)

    def sink(self, nodes, name="tessera", **changes):
        """The manual's recipe. In the names of the changes, _ stands for a full stop."""
        config = {"connector.class": "tessera.kafka.TesseraSinkConnector", "topics": "listings", "tasks.max": 4,
                  "tessera.addresses": ",".join(self.c.to(n) for n in nodes), "key.converter": BYTES, "value.converter": BYTES,
                  "consumer.override.isolation.level": "read_committed", "consumer.override.max.poll.records": 10000,
                  "errors.tolerance": "all", "errors.deadletterqueue.topic.name": DEAD,
                  "errors.deadletterqueue.topic.replication.factor": -1, "errors.deadletterqueue.context.headers.enable": True}
        config.update({k.replace("_", "."): v for k, v in changes.items()})
        config = {k: v for k, v in config.items() if v is not None}
        until(lambda: self.rest("GET", "/health")[0] == 200, 120, "the worker")
        until(lambda: self.rest("PUT", "/connectors/%s/config" % name, config)[0] in (200, 201), 30, "the connector")

    def tasks(self, name="tessera"):
        status, reply = self.rest("GET", "/connectors/%s/status" % name)
        return reply.get("tasks", []) if status == 200 else []

    def states(self, name="tessera"):
        return [t["state"] for t in self.tasks(name)]

    def lag(self, topic="listings", name="tessera"):
        return self.ask("lag", topic=topic, group="connect-" + name)


class Feed:
    """A topic and a connector of one name, whose ids begin with it."""

    def __init__(self, c, k, names, name, partitions=1, config={}, **settings):
        self.c, self.k, self.name, self.want = c, k, name, {}
        k.ask("create", topic=name, partitions=partitions, config=config)
        k.sink(names, name, **dict(dict(topics=name, tasks_max=2, consumer_override_metadata_max_age_ms=1000), **settings))

    def send(self, ids, title, **more):
        keys = ["%s-%s" % (self.name, i) for i in ids]
        self.want.update(dict.fromkeys(keys, title))
        return self.k.ask("send", topic=self.name, records=[[x, title and json.dumps({"title": title}), {"rev": str(time.time_ns())}] for x in keys], **more)

    def wait(self, seconds=40):
        until(lambda: self.k.lag(self.name, self.name) == 0 or "FAILED" in self.k.states(self.name), seconds)

    def do(self, what, method="PUT", body=None):
        until(lambda: 200 <= self.k.rest(method, "/connectors/%s/%s" % (self.name, what), body)[0] < 300, 60, what)
        if what == "stop":
            until(lambda: not self.k.tasks(self.name), 30)
            time.sleep(2)

    def grow(self, n):
        self.k.ask("grow", topic=self.name, partitions=n)
        time.sleep(3)

    def check(self, label, seconds=40):
        self.wait(seconds)
        got = {line["listing"]["id"]: line["listing"] for line in self.c.export("p0", fresh=True)[1]}
        wrong = [(i, got.get(i, {}).get("title"), t) for i, t in self.want.items() if got.get(i, {}).get("title") != t]
        tasks = self.k.tasks(self.name)
        say(self.name, label, "lag", self.k.lag(self.name, self.name), "wrong", len(wrong), "of", len(self.want), wrong[:1] + wrong[-1:],
            [(t["state"], t["worker_id"][-2:], [x[:260] for x in t.get("trace", "").split("\n") if x and x[0] != "\t"][-1:]) for t in tasks])
        self.failed = any(t["state"] == "FAILED" for t in tasks)
        return 0 if self.failed else len(wrong)
