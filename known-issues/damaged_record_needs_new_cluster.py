"""One record is damaged on both nodes of a partition. After `recover --give-up` nothing serves until `--new-cluster`.

  --control  there are no partitions
"""
import pathlib
import re
import time

from rig import CONTROL, CannotTell, main, puts, tessera

WORD = b"zebrawood"


def test(c):
    names = c.plain(2) if CONTROL else c.partitioned(2)
    c.write(names[0], puts("a", 8))
    c.write(names[0], [{"put": {"id": WORD.decode(), "title": "kettle"}}])
    c.write(names[0], puts("b", 8))
    time.sleep(2)
    logs = [log for name in names for log in pathlib.Path(c.path(name)).glob("log-*") if WORD in log.read_bytes()]
    holders = sorted({log.parent.name for log in logs})
    c.kill(*holders)
    for log in logs:
        log.write_bytes(log.read_bytes().replace(WORD, WORD.upper()))
    for name in holders:
        c.node(name)
    time.sleep(10)
    asked, options = holders[0], []
    for _ in range(4):
        code, out = tessera("recover", "--to", c.to(asked), "--accept-data-loss", *options)
        if not code:
            serves = c.settle(names, 20, required=False)
            return not serves, "after recover %s the cluster %s" % (" ".join(options), "serves" if serves else "serves nothing")
        if found := re.search(r"--give-up ([\w,-]+)", out):
            options = ["--give-up", found.group(1)]
        if found := re.search(r"send the request to (\w+) at", out):
            asked = found.group(1)
    raise CannotTell(out)


main(test)
