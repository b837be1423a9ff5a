"""Patches of one version: stock, a restart, and then stock and price in one poll. The control has no patch of the price."""
import json
from rig import CONTROL, main
from rig.kafka import DEAD, Feed, Kafka


def one(c, k, names, name, control):
    def send(**fields):
        k.ask("send", topic=name, records=[[name + "-1", json.dumps(fields), {"rev": "5"}]])

    feed = Feed(c, k, names, name, tasks_max=1, operation="patch", version_field="rev")
    c.write("p0", [{"put": {"id": name + "-1", "stock": 9}, "version": 4}])
    send(stock=1)
    feed.wait()
    feed.do("stop")
    send(stock=0)
    if not control:
        send(price=7)
    feed.do("resume")
    feed.check("patched")
    stock = c.get("p0", "/v1/listings/%s-1?fresh=true" % name)["listing"]["stock"]
    dead = [x for x in k.ask("read", topic=DEAD) if x[0].startswith(name + "-")]
    return stock != 0 and not dead, "the stock is %d, and its last record has 0; %d dead letters" % (stock, len(dead))


def test(c):
    k = Kafka(c)
    return one(c, k, c.up(1), "feed", CONTROL)


main(test)
