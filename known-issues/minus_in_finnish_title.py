"""Under the shopper's preset, a pasted Finnish title rules out its own listing. The control has no preset."""
from rig import CONTROL, main

TITLE = "Samsung Galaxy S24 -puhelin"


def test(c):
    c.up(1)
    c.write("p0", [{"put": {"id": "a", "title": TITLE}}])
    hits = c.search("p0", q=TITLE, preset=None if CONTROL else "shopper")[1]["hits"]
    return not hits, "the title finds %d listings" % len(hits)


main(test)
