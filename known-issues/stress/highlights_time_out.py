#!/usr/bin/env python3
"""A page of 1,000 hits with highlights on titles that are 10 kB tables of numbers takes over 10 s, so every try gets 429.

--control leaves the tables out.
"""
import random
from rig import CONTROL, Cluster, brief, run

SIZE = "412 873 190.000' x 655 321 x 12 cm "


def test(c):
    c.up()
    primary, dice = c.primary(), random.Random(1)

    def title():
        rows = ("%d %d %d.000' x " % tuple(dice.randrange(100, 999) for _ in range(3)) for _ in range(550))
        return SIZE + ("" if CONTROL else "".join(rows))

    for batch in range(50):
        c.must_write(primary, [{"put": {"id": "%d-%d" % (batch, i), "title": title()}} for i in range(20)])
    search = {"q": "412873190x655321x12cm", "limit": 1000, "highlight": ["title"], "fresh": True}
    answers = [c.search(primary, search) for _ in range(2)]
    return all(status == 429 for status, _ in answers), brief(answers[-1])


run(Cluster(nodes=2, cores=2), test)
