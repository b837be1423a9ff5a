"""With partitions, an idle cluster refuses one request of 32 searches whose answers are tiny, though it answers them 8 at a time.

--control has one partition.
"""
import time

from rig import CONTROL, main


def test(c):
    c.up(1 if CONTROL else 2, "--max-lag", "30s", flags="-XX:ActiveProcessorCount=4")
    for first in range(0, 9000, 1000):
        c.write("p0", [{"put": {"id": i, "seller": str(i).ljust(1000, "x")}} for i in range(first, first + 1000)])

    def ask(count):
        time.sleep(0.5)
        body = {"fresh": True, "wait_ms": 5000, "searches": [{"limit": 0, "count_up_to": "all", "facets": ["seller"]}] * count}
        return c.call("p1", "POST", "/v1/searches", body)[0]

    few, many = [ask(8) for _ in range(3)], [ask(32) for _ in range(4)]
    return 200 not in many, "8 searches got %s, and 32 got %s" % (few, many)


main(test)
