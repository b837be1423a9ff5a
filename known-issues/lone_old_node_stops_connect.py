"""After a forced promotion, one of the old region's two nodes returns. A Python client with a seed in each region must connect.

With --control both return.
"""
import importlib
import sys
import time

from rig import CONTROL, PORT, Cluster, main, must, until
from rig.programs import CHECKOUT

sys.path.insert(0, str(CHECKOUT / "clients" / "python" / "src"))
client = importlib.import_module("tessera")


def test(source):
    source.up(1)
    follower = Cluster(PORT + 100)
    follower.up(1, "--follow", source.to("p0"))
    source.kill(*source.names)
    must("promote", "--to", follower.to("p0"), "--accept-data-loss", "--timeout", "90s")
    for name in source.names if CONTROL else ["p0"]:
        source.node(name)
    until(lambda: source.status("p0").get("cluster_id"), 60, "the old node")
    time.sleep(20)
    try:
        client.connect(source.to("p0"), follower.to("p0")).close()
    except client.TesseraError as error:
        return True, f"20 s after the old node's return, a new client gets: {error}"
    return False, "the client connects"


main(test)
