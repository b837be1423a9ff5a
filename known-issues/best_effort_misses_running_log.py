"""With the coordinators down, --best-effort through a node that was away must not copy its stale log while a running node has every write.

It must refuse, and then take the best log once it is given the running nodes.

With --control the coordinators run.
"""
import glob
import json
import time

from rig import CONTROL, main, must, puts, say, tessera, until


def test(c):
    names = c.plain(3)
    c.write(names[0], puts("old", 3))
    time.sleep(1)
    stale = names[2]
    c.stop(stale)
    c.node("n3")
    c.settle(["n3"])
    until(lambda: c.status("n3").get("role") == "standby", 30, "a standby")
    c.write(names[0], puts("new", 20))
    time.sleep(1)
    c.kill(names[0], names[1], "n3", *([] if CONTROL else c.zs))
    c.node(stale)
    c.node("n3")
    c.node("empty")
    until(lambda: c.status(stale) and c.status("n3") and c.status("empty"), 60, "all to start")
    time.sleep(8)
    take = ["backup", "take", "--to", c.to(stale), "--dir", c.path("shelf"), "--best-effort"]
    status, said = tessera(*take)
    say(said)
    if status != 0 and "--nodes" in said and not CONTROL:
        must(*take, "--nodes", ",".join(map(c.to, ["empty", stale, "n3"])))
    with open(glob.glob(c.path("shelf") + "/backup-*.json")[0]) as description:
        listings = json.load(description)["listings"]
    return listings != 23, "the backup has %d of the 23 listings that n3 has" % listings


main(test)
