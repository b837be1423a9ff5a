#!/usr/bin/env python3
"""A title's own start, cut inside a fraction in a size, does not find it with `prefix`. --control types the whole size."""
import rig

TITLES = {"10,000x3/16cmV pipe": "10,000x3/1", '1"x3/16m hose': '1"x3/1'}


def test():
    c = rig.Cluster(replicas=1)
    c.put(*({"id": "p%d" % n, "title": title} for n, title in enumerate(TITLES)))
    missed = [title for title, start in TITLES.items() if not c.count(q=title if rig.CONTROL else start, prefix=True)]
    return bool(missed), "not found by their starts: %s" % missed


rig.main(test)
