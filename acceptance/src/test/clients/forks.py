"""A client is connected before a fork, and then used by the parent and its children at once."""

import multiprocessing
import sys

import tessera

address, ca, key = sys.argv[1:]
shop = tessera.connect(address, ca=ca, key=key, read_timeout=30)
shop.write({"put": {"id": f"fork{n}", "stock": 1000 * (n % 2)}} for n in range(5))
for _ in range(10):
    shop.get("fork0")
export = shop.export(filter={"id": ["fork0", "fork1"]})


def work(n):
    """Gives the sales that were confirmed. Only odd workers have stock."""
    sold = 0
    for _ in range(30):
        assert shop.get(f"fork{n}")["id"] == f"fork{n}"
        try:
            shop.write([{"patch": {"id": f"fork{n}"}, "add": {"stock": -1}, "if": {"stock": {"gte": 1}}}])
            sold += 1
        except tessera.RefusedError as refusal:
            assert refusal.code == "precondition_failed"
    return sold


def read_parents_export():
    try:
        return list(export)
    except ValueError:
        return "refused"


with multiprocessing.get_context("fork").Pool(4) as pool:
    children = pool.map_async(work, range(4), 1)
    assert work(4) == 0
    assert children.get(300) == [0, 30, 0, 30]
    assert pool.apply(read_parents_export) == "refused"
assert sorted(listing["id"] for listing in export) == ["fork0", "fork1"]
assert [shop.get(f"fork{n}", fresh=True)["stock"] for n in range(5)] == [0, 970, 0, 970, 0]
