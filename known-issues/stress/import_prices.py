#!/usr/bin/env python3
"""An import stores three prices wrongly, and exits with 0. --control has their neighbours, which are rejected."""
import rig

def test(c):
    c.up()
    files = [("a,Rs.500\nb,Rs:500\nc,Rs 20.50", "d,1999 GBX\ne,19.99 GBP"), ("a,Rs .50\nb,Rs-500\nc,Rs 20.50", "d,1999 GBp\ne,19.99 GBP")]
    for rows in files[not rig.CONTROL]:
        with open(c.path("prices.csv"), "w") as f:
            f.write("id,price\n" + rows + "\n")
        done = c.cli("import", c.path("prices.csv"), "--to", "127.0.0.1:%d" % c.port(0))
        rig.say(done.returncode, done.stdout)
    prices = {hit["id"]: hit["price"] for hit in c.search(0, {"fresh": True})[1]["hits"]}
    return prices.get("a") == 0.5 or prices.get("b") == -500 or prices.get("d") == 1999, str(prices)

rig.run(rig.Cluster(nodes=2, heap="512m"), test)
