"""A burst of short patches of long listings is let in whole. Another seller's single write waits behind it. --control patches the price instead."""
import random
import threading
import time

from rig import CONTROL, lines, main

BATCHES, EACH = 8, 6000


def test(c):
    c.up(1, heap="1500m", index_memory="512MiB")
    primary = c.leader("primary")
    draw = random.Random(1)
    words = ["".join(draw.choices("abcdefghijklmnopqrstuvwxyz", k=7)) for _ in range(20000)]
    texts = [" ".join(draw.choices(words, k=500)) for _ in range(500)]
    for start in range(0, BATCHES * EACH, 1000):
        c.write(primary, [{"put": {"id": f"a{number}", "title": "old", "description": texts[number % 500]}} for number in range(start, start + 1000)])
    change = {"price": 1} if CONTROL else {"title": "new"}
    batches = [lines({"patch": {"id": f"a{number}"} | change} for number in range(start, start + EACH)) for start in range(0, BATCHES * EACH, EACH)]
    outcomes = []
    threads = [threading.Thread(target=lambda body=body: outcomes.append(c.call(primary, "POST", "/v1/writes", body, timeout=60)[0])) for body in batches]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    began = time.monotonic()
    status, answer = c.try_write(primary, [{"put": {"id": "small"}}])
    took = time.monotonic() - began
    for thread in threads:
        thread.join()
    return took > 3, f"the small write got {status} {answer.get('code', '')} after {took:.1f} s; the patches got {outcomes}"


main(test)
