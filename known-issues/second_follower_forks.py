"""A source has two followers. The first is promoted as planned, which strands the second, and that one is then promoted by force, giving the first up.

It must depose the first too. It used to depose only the old source, and vouch for tries that the first had applied.
With --control the first is not promoted, and the source is down while the second is forced.
"""
import time

from rig import CONTROL, PORT, Cluster, main, must, puts, say, until


def test(source):
    source.up(1)
    first, second = Cluster(PORT + 100), Cluster(PORT + 200)
    for follower in (first, second):
        follower.up(1, "--follow", source.to("p0"))
    if CONTROL:
        source.kill(*source.names)
    else:
        must("promote", "--to", first.to("p0"), "--timeout", "90s")
    heir = [] if CONTROL else ["--give-up", until(lambda: second.status("p0").get("following", {}).get("heir"), 30, "word of the heir")]
    say(must("promote", "--to", second.to("p0"), "--accept-data-loss", *heir, "--timeout", "90s"))
    if CONTROL:
        for name in source.names:
            source.node(name)
    until(lambda: "deposed_after_seq" in source.status("p0").get("following", {}), 90, "the deposing")
    time.sleep(15)
    written = first.try_write("p0", puts("late", 1), "late")[0]
    settled = second.call("p0", "POST", "/v1/writes/settle?age_ms=1000", "", {"Idempotency-Key": "late"})[1]
    other = second.try_put("p0")
    return written == 200 and other == "ok", "the first answers a write with %s and the second with %s; the second settles the first's as %s" % (written, other, settled)


main(test)
