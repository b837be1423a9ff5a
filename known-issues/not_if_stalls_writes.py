"""A batch whose ifs have $not of German words holds up all other writes, since each line has the splits stemmed anew.

The control runs 0.4.0.
"""
import json
import threading
import time

from rig import CONTROL, earlier, main, say


def test(c):
    if CONTROL:
        c.program = earlier("b0401fef")
    with open(c.path("schema.json"), "w") as f:
        json.dump({"fields": {"title": {"type": "text", "headline": True, "language": "de"}, "brand": {"type": "keyword", "headline": True},
                              "seller": {"type": "keyword"}, "n": {"type": "integer"}}, "rank": "n"}, f)
    c.up(1, "--schema", c.path("schema.json"), flags="-XX:ActiveProcessorCount=4")
    for i in range(0, 10000, 5000):
        c.write("p0", [{"put": {"id": "t%d" % (i + j), "title": "Damenlederjacke Winterkollektion %d" % j, "seller": "s"}} for j in range(5000)])
    waits, done = [], []

    def put():
        while not done:
            began = time.time()
            waits.append((c.try_write("p1", [{"put": {"id": "other"}}], timeout=120)[0], time.time() - began))
            time.sleep(0.1)

    other = threading.Thread(target=put)
    other.start()
    time.sleep(3)
    began = time.time()
    say(c.try_write("p0", [{"patch": {"id": "t%d" % i, "sale": 1}, "if": {"$not": {"title": {"words": "Ausstellungsstück Sonderanfertigung"}}}}
                           for i in range(10000)], timeout=120))
    took = time.time() - began
    done.append(1)
    other.join()
    longest = max(wait for _, wait in waits)
    return longest > 5, "the batch took %.1f s; a plain put waited %.1f s; statuses %s" % (took, longest, {status for status, _ in waits})


main(test)
