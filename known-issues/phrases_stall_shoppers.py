"""A client with a browser key, at half of its rate, sends searches that have many short phrases. Each is within limits.md.

search.md: a search with more than 200 words and filter values is heavy, "and does not queue among shoppers' searches".
api.md: "Writes, status and health checks pass the queue."
--control adds a `q` of 1,001 blanks to the same searches. That changes no answer, and has them parsed by another thread.
"""
import collections
import json
import queue
import statistics
import threading
import time

from rig import CONTROL, CannotTell, main

RATE = 10


def test(c):
    c.make_secrets()
    key = c.add_key("web", "--origin", "https://shop.example", "--rate", "20", "--scope", '{"stock": {"gt": 0}}')
    c.up(1, heap="1g", flags="-Xms128m -XX:ActiveProcessorCount=2", index_memory="512MiB")
    c.write("p0", [{"put": {"id": "a%d" % i, "title": "red kettle", "stock": 1}} for i in range(100)])
    phrases = {"$or": [{"title": {"phrase": "\u3316" * 200}}] * 16}
    search = {"sort": "relevance", "filter": phrases, "exclude": phrases, "boosts": [{"points": 1, "filter": phrases}] * 32}
    if CONTROL:
        search["q"] = " " * 1001
    body, answers, done = json.dumps(search, ensure_ascii=False).encode(), collections.Counter(), threading.Event()
    watchers = [(path, c.connect("p1", 60)) for path in ("/v1/search?q=kettle", "/health/ready") for _ in range(2)]

    def medians(seconds):
        """Of a shopper's search and of a health check, on connections that are open."""
        times, end = collections.defaultdict(list), time.time() + seconds

        def watch(path, conn):
            while time.time() < end:
                start = time.time()
                c.call("p1", "GET", path, conn=conn)
                times[path].append(time.time() - start)
                time.sleep(0.3)

        threads = [threading.Thread(target=watch, args=each) for each in watchers]
        for each in threads:
            each.start()
        for each in threads:
            each.join()
        return [1000 * statistics.median(times[path]) for path in ("/v1/search?q=kettle", "/health/ready")]

    def one(conn):
        answers[c.call("p1", "POST", "/v1/search", body, key=key, conn=conn)[0]] += 1
        idle.put(conn)

    def client():
        while not done.wait(1 / RATE):
            if not idle.empty():
                threading.Thread(target=one, args=(idle.get(),), daemon=True).start()

    idle = queue.Queue()
    for _ in range(100):
        conn = c.connect("p1", 60)
        conn.connect()
        idle.put(conn)
    before = medians(4)
    threading.Thread(target=client, daemon=True).start()
    time.sleep(6)
    during = medians(20)
    done.set()
    if not set(answers) & {200, 413, 429} or before[0] > 100:
        raise CannotTell("the searches got %s, and a plain one took %.0f ms before them" % (dict(answers), before[0]))
    return during[0] > 200, "beside such searches (%s in 26 s), the median shopper waited %.0f ms and a health check %.0f ms; before, %.0f and %.0f ms" % (
        dict(answers), *during, *before)


main(test)
