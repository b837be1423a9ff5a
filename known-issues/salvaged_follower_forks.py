"""One record is damaged on both nodes of a follower, and `recover --give-up` is run there. It must not become a second owner.

  --control    nothing is damaged
  lost-record  its coordinators were lost before, and were made again
  no-follow    that was done without `--follow`
"""
import pathlib
import re
import time

from rig import ARGUMENTS, CONTROL, PORT, CannotTell, Cluster, main, must, puts, say, tessera, until

WORD = b"zebrawood"


def test(source):
    source.up(1)
    follower = Cluster(PORT + 100)
    names = follower.up(1, "--follow", source.to("p0"))
    source.write("p0", [{"put": {"id": WORD.decode(), "title": "kettle"}}])
    source.write("p0", puts("b", 8))
    time.sleep(2)
    if "lost-record" in ARGUMENTS:
        follower.kill("z1", *names)
        follower.wipe("z1")
        follower.coordinator("z1", new=True)
        follow = [] if "no-follow" in ARGUMENTS else ["--follow", source.to("p0")]
        must("init", "--coordinators", follower.ensemble, "--timeout", "90s", "--cluster-id", follower.id, *follow)
        for name in names:
            follower.node(name)
        until(lambda: follower.leader("primary"), 60, "a takeover")
    follower.kill(*names)
    for log in [log for name in names for log in pathlib.Path(follower.path(name)).glob("log-*") if not CONTROL]:
        log.write_bytes(log.read_bytes().replace(WORD, WORD.upper()))
    for name in names:
        follower.node(name)
    time.sleep(10)
    asked, options = names[0], []
    for _ in range(4):
        code, out = tessera("recover", "--to", follower.to(asked), "--accept-data-loss", *options)
        say(code, out)
        if not code or CONTROL or "make a new follower" in out:
            break
        if found := re.search(r"--give-up ([\w,-]+)", out):
            options = ["--give-up", found.group(1)]
        if found := re.search(r"send the request to (\w+) at", out):
            asked = found.group(1)
    else:
        raise CannotTell(out)
    follower.settle(names, 20, required=False)
    written = follower.try_write("p0", [{"put": {"id": "late", "title": "kettle"}}])[0]
    at_source = source.call("p0", "GET", "/v1/listings/late?fresh=true")[0]
    return written == 200 and at_source != 200, "the follower answers a write with %s, and the source a get of it with %s" % (written, at_source)


main(test)
