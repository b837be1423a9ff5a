#!/usr/bin/env python3
"""Times searches with a scope, a phrase, a place and the like, each beside the same search without.

    experiments/refined_searches.py schema > schema.json      # for `tessera cluster up --schema`
    experiments/refined_searches.py load HOST:PORT WANDS_DIR LISTINGS
    experiments/refined_searches.py time HOST:PORT WANDS_DIR PID [PATTERN]

WANDS_DIR holds Wayfair's product.csv.xz and query.csv.xz. The products are repeated, with invented prices,
countries and places. Each figure is microseconds of the node's processor time for one search, through HTTP.
"""
import csv
import http.client
import json
import lzma
import os
import random
import re
import sys
import time

SCHEMA = {"rank": "popularity", "fields": {
    "title": {"type": "text", "headline": True}, "class": {"type": "keyword", "headline": True}, "description": {"type": "text"},
    "country": {"type": "keyword"}, "seller": {"type": "keyword"}, "price": {"type": "decimal", "places": 2},
    "created": {"type": "time"}, "place": {"type": "point"}, "popularity": {"type": "number"}}}
random.seed(1)
TOWNS = [(random.uniform(40, 58), random.uniform(-5, 25)) for _ in range(200)]


def skewed(count):
    return int((count + 1) ** random.random()) - 1


def place():
    return [round(random.gauss(degrees, 0.15), 5) for degrees in TOWNS[skewed(len(TOWNS))]]


def rows(name):
    with lzma.open(f"{sys.argv[3]}/{name}.csv.xz", "rt") as lines:
        return list(csv.DictReader(lines, delimiter="\t"))


def post(path, body):
    while True:
        node.request("POST", path, body.encode())
        response = node.getresponse()
        answer = response.read()
        if response.status == 200:
            return
        if response.status not in (429, 503):
            sys.exit(f"{answer} for {body[:200]}")
        time.sleep(0.2)


def load(count):
    products = rows("product")
    for first in range(0, count, 2_000):
        post("/v1/writes", "\n".join(json.dumps({"put": {
            "id": n, "title": product["product_name"], "class": product["product_class"], "description": product["product_description"],
            "country": f"c{skewed(20)}", "seller": f"s{skewed(50_000)}", "price": round(random.lognormvariate(4, 1), 2), "place": place(),
            "created": time.strftime("%FT%TZ", time.gmtime(1.77e9 + n)), "popularity": random.randrange(100_000)}})
            for n, product in enumerate(random.choices(products, k=2_000), first)))


def last_two(q):
    return " ".join(q.split()[-2:])


NEW = {"field": "created", "from": "2026-02-01T00:00:00Z", "to": "2026-03-01T00:00:00Z", "points": 40}
KINDS = {
    "nothing": lambda q: {},
    "filter, a country": lambda q: {"filter": {"country": f"c{skewed(20)}"}},
    "scope, a country": lambda q: {"scope": {"country": f"c{skewed(20)}"}},
    "scope, a shop": lambda q: {"scope": {"seller": f"s{skewed(50_000)}"}},
    "words, title": lambda q: {"filter": {"title": {"words": q.split()[-1]}}},
    "phrase, title": lambda q: {"filter": {"title": {"phrase": last_two(q)}}},
    "phrase, quoted": lambda q: {"q": q.replace(last_two(q), f'"{last_two(q)}"')},
    "minus": lambda q: {"q": q + " -" + random.choice(["leather", "wood", "white", "metal"])},
    "place, 25 km": lambda q: {"filter": {"place": {"near": place(), "km": 25}}},
    "place, nearest": lambda q: {"filter": {"place": {"near": place()}}, "sort": "place:asc"},
    "buckets": lambda q: {"facets": ["class", {"field": "price", "buckets": 20}]},
    "distinct": lambda q: {"distinct": "seller"},
    "distinct facet": lambda q: {"distinct": "seller", "facets": [{"field": "class", "distinct": True}]},
    "also, 100": lambda q: {"also": [{"id": random.randrange(100_000)} for _ in range(100)]},
    "suggest": lambda q: {"suggest": 5},
    "ramp": lambda q: {"boosts": [NEW]},
    "ramp, candidates": lambda q: {"boosts": [NEW], "candidates": [{"sort": "created:desc"}]},
}
ONLY_FOR_SHOPPERS = ("phrase, quoted", "minus", "ramp")


def micros(pid, queries, base, members):
    def used():
        with open(f"/proc/{pid}/stat") as stat:
            return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    before, end, count = used(), time.time() + 1, 0
    while time.time() < end:
        for q in queries:
            post("/v1/search", json.dumps({"q": q, "facets": ["class"], "fields": ["title", "price"]} | base | members(q)))
        count += len(queries)
    return round(1e6 * (used() - before) / count)


def measure(pid, pattern=""):
    queries = [row["query"] for row in rows("query")]
    bases = {"plain": {}, "shopper": {"preset": "shopper"}}
    runs = {(kind, base): [] for base in bases for kind in KINDS
            if re.search(pattern, kind) and (base == "shopper" or not kind.startswith(ONLY_FOR_SHOPPERS))}
    for _ in range(3):
        for (kind, base), times in runs.items():
            times.append(micros(pid, queries, bases[base], KINDS[kind]))
    for (kind, base), times in runs.items():
        print(f"{base:8} {kind:20}", *(f"{each:6}" for each in times))


if sys.argv[1] == "schema":
    print(json.dumps(SCHEMA))
else:
    node = http.client.HTTPConnection(sys.argv[2])
    load(int(sys.argv[4])) if sys.argv[1] == "load" else measure(*sys.argv[4:])
