"""A node that has joined by copying is ready, but refuses a cursor whose lease the others renew. --control has it join first."""
import os
import time

from rig import CONTROL, CannotTell, main, until


def test(c):
    first, late = "p0", "p2"
    c.up(1, "--pin-lease", "4s", size=3 if CONTROL else 2, index_memory="512MiB")
    put = lambda start: c.write(first, [{"put": {"id": f"a{number}", "title": "kettle"}} for number in range(start, start + 100)])
    for _ in range(100):  # The start of the log must be gone, so that a new node copies the index.
        c.write(first, [{"put": {"id": f"b{number}", "note": os.urandom(5000).hex()}} for number in range(100)])
    time.sleep(10)
    put(0)
    page = {"q": "kettle", "limit": 5, "after": c.search(first, q="kettle", limit=5)[1]["next"]}
    put(100)
    if not CONTROL:
        c.node(late)
    until(lambda: c.call(first, "POST", "/v1/search", page) and c.call(late, "GET", "/health/ready")[0] == 200, 120, "the new node")
    others, (status, answer) = c.call(first, "POST", "/v1/search", page)[0], c.call(late, "POST", "/v1/search", page)
    if others != 200:
        raise CannotTell("the cursor was lost")
    return status != 200, f"an old node serves the next page, and the ready new one answers {status} {answer.get('detail', '')}"


main(test)
