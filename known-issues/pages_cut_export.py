"""Under patches and a small --index-memory, a few shoppers' later pages must not cost a slow export its snapshot.

A shopper arrives every 3 s, and turns a page every 11 s. With --control there are no shoppers.
"""
import json
import random
import threading
import time

from rig import CONTROL, main

LISTINGS, EXPORT_S = 40_000, 90
dice, over = random.Random(1), threading.Event()


def numbers(n):
    return {"id": "p%d" % n, "price": dice.randrange(9999), "stock": dice.randrange(1 << 40), "created": "2026-01-%02dT00:00:00Z" % dice.randint(1, 28)}


def put(n):
    return {"put": numbers(n) | {"title": "lamp x%x y%x" % (dice.getrandbits(40), dice.getrandbits(40)), "popularity": dice.randrange(9999)}}


def sell(c):
    while not over.wait(0.05):
        c.try_write("p0", [put(n) if dice.random() < 0.1 else {"patch": numbers(n)} for n in dice.choices(range(LISTINGS), k=2000)])


def shop(c):
    search = {"q": "lamp", "sort": "price:asc", "limit": 20}
    for _ in range(6):
        status, page = c.call(dice.choice(c.names), "POST", "/v1/search", search)
        if status != 200 or over.wait(11):
            return
        search["after"] = page["next"]


def arrive(c):
    while not CONTROL and not over.wait(3):
        threading.Thread(target=shop, args=[c], daemon=True).start()


def test(c):
    c.up(1, "--max-pinned-bytes", "2GiB", heap="500m", index_memory="96MiB")
    for first in range(0, LISTINGS, 5000):
        c.write("p0", [put(n) for n in range(first, first + 5000)])
    for job in sell, arrive:
        threading.Thread(target=job, args=[c], daemon=True).start()
    search, end = {"sort": "price:asc", "limit": 100}, time.monotonic() + EXPORT_S
    # Pages of a second stand in for the export, which a socket's buffers would take whole.
    while time.monotonic() < end:
        status, page = c.call("p1", "POST", "/v1/search", search)
        if status != 200 and not page.get("retryable") or page.get("code") == "too_stale":
            break
        search["after"] = page.get("next", search.get("after"))
        time.sleep(1)
    over.set()
    given_up = sum(c.log(name).count("Giving up old snapshots, whose journals fit") for name in c.names)
    return given_up, "the nodes gave up old snapshots %d times, and the slow reader last got %s" % (given_up, json.dumps(page.get("code", "a page")))


main(test)
