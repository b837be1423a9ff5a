"""Two patches of one version come before their put, in two polls. The first wins. In the control the put comes first."""
import json
from rig import CONTROL, main
from rig.kafka import Feed, Kafka


def test(c):
    k = Kafka(c)
    feed = Feed(c, k, c.up(1), "stock", tasks_max=1, operation="patch", version_field="rev")
    put = [{"put": {"id": "a1", "stock": 9}, "version": 4}]
    if CONTROL:
        c.write("p0", put)
    for stock in (1, 0):
        k.ask("send", topic="stock", records=[["a1", json.dumps({"stock": stock}), {"rev": "5"}]])
        feed.wait()
    c.write("p0", put)
    stock = c.get("p0", "/v1/listings/a1?fresh=true")["listing"]["stock"]
    return stock != 0, "the stock is %d, and the last record has 0" % stock


main(test)
