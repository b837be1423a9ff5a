#!/usr/bin/env python3
"""Keeps eight of the costliest searches that the limits allow running on one node.

    bin/tessera-bench workload queries --count 50000 > FILE
    experiments/costly_searches.py HOST:PORT FILE SECONDS

Each has 64 of the shoppers' words, 16 of them long enough for two typos, with `prefix`, `typos` and
`match: "most"`. Half also count every match, for three facets, and take 1,000 sorted hits.
"""
import collections
import http.client
import json
import random
import statistics
import sys
import threading
import time

address, queries, seconds = sys.argv[1:]
with open(queries) as lines:
    counts = collections.Counter(
        word for line in lines for word in json.loads(line)["search"].get("q", "").split() if word.isalpha())
common = [word for word, _ in counts.most_common()]
long_words = [word for word in common if len(word) >= 9][:200]
short_words = [word for word in common if 5 <= len(word) < 9][:200]
WHOLE = {"count_up_to": "all", "facets": ["brand", "category", "seller"], "facet_limit": 1000,
         "limit": 1000, "sort": "price:asc"}
end = time.time() + float(seconds)
times = collections.defaultdict(list)


def ask(more):
    connection = http.client.HTTPConnection(address)
    while (start := time.time()) < end:
        words = random.sample(long_words, 16) + random.sample(short_words, 47) + [random.choice(common)[:2]]
        search = {"q": " ".join(words), "prefix": True, "typos": True, "match": "most", **more}
        connection.request("POST", "/v1/search", json.dumps(search))
        answer = connection.getresponse()
        answer.read()
        times[answer.status, bool(more)].append(time.time() - start)


clients = [threading.Thread(target=ask, args=[WHOLE if n % 2 else {}]) for n in range(8)]
for client in clients:
    client.start()
for client in clients:
    client.join()
for (status, whole), taken in sorted(times.items()):
    print(f"status {status}, {'whole count' if whole else 'first page'}: {len(taken)} searches,",
          f"median {statistics.median(taken) * 1000:.0f} ms")
