"""A facet of 300,000 long values, each of one listing, gets too_large with partitions. The control has one partition."""
import os

from rig import CONTROL, main, until


def test(c):
    c.up(1 if CONTROL else 2, "--max-lag", "30s", heap="2g", index_memory="1GiB")
    for first in range(0, 30000, 1000):
        c.write("p0", [{"put": {"id": i, "tags": [os.urandom(125).hex() for _ in range(10)]}} for i in range(first, first + 1000)])
    status, answer = until(lambda: not (got := c.search("p0", limit=0, facets=["tags"], count_up_to="all"))[1].get("retryable") and got, 90, "a verdict")
    return status != 200, "the search gets %d %s" % (status, answer.get("detail", ""))


main(test)
