#!/usr/bin/env python3
"""Asks for the same pages of real text from a node with caches, one without, and three partitions, between writes. They must agree.

    TESSERA=bin/tessera ./layouts.py WANDS_DIRECTORY [SECONDS] [SEED]

The model of check.py knows no typos, stems or scores. Here each search is followed by others that differ in one member, so that
a cache whose key lacks that member gives itself away.
"""

import concurrent.futures
import csv
import itertools
import json
import lzma
import random
import sys
import tempfile
import time

import rig

rig.enter_namespaces()
directory, seconds, seed = (*sys.argv[1:], *["120", "1"][len(sys.argv) - 2:])
r, keys = random.Random(seed), itertools.count()
csv.field_size_limit(1 << 24)
ROWS = list(csv.DictReader(lzma.open(directory + "/product.csv.xz", "rt"), delimiter="\t"))
QUERIES = [row["query"] for row in csv.DictReader(lzma.open(directory + "/query.csv.xz", "rt"), delimiter="\t")]
WORDS = [word for query in QUERIES for word in query.split() if word.isalpha()]
FIELDS = {"title": {"type": "text", "headline": True}, "description": {"type": "text", "language": "en"}, "class": {"type": "keyword", "headline": True},
          "seller": {"type": "keyword"}, "product": {"type": "keyword"}, "path": {"type": "keyword"}, "price": {"type": "decimal", "places": 2},
          "stock": {"type": "integer"}, "sold": {"type": "integer"}, "look": {"type": "vector", "dimensions": 16}}
with tempfile.NamedTemporaryFile("w") as file:
    json.dump({"fields": FIELDS, "rank": "sold", "index_by_field": True}, file)
    file.flush()
    one = rig.Cluster(1, 2, 1, ["--schema", file.name])
    rig.PORT += 100
    three = rig.Cluster(3, 2, 1, ["--schema", file.name])
plain = one.nodes[1]
plain.kill()
plain.environment["TESSERA_JAVA_OPTS"] += " -Dtessera.searchCaches=false"
plain.start()
one.heal()


def change(method, path, body):
    key = f"k{next(keys)}"
    for cluster in one, three:
        while (answer := rig.ask(cluster.nodes[0], method, path, body, key, 60))[0] != 200:
            assert answer[1].get("retryable", True), answer
            time.sleep(0.5)
        while any(rig.ask(cluster.nodes[0], "GET", "/v1/config?fresh=true")[1].get(name, True) for name in ("adding", "reindex")):
            time.sleep(0.5)


def listing(i):
    row = ROWS[i if r.random() < 0.9 else r.randrange(len(ROWS))]
    return {"id": f"w{i}", "title": row["product_name"], "description": row["product_description"][:300], "class": row["product_class"], "path": row["category hierarchy"],
            "seller": f"s{int(50 * r.random() ** 3)}", **({"product": row["product_class"][:6] + str(i % 7)} if i % 5 else {}), "price": r.randint(1, 9999) / 100,
            "stock": r.randint(0, 5), "sold": int(r.expovariate(0.02)), **({"look": [r.gauss(0, 1) for _ in range(16)]} if i % 3 == 0 else {})}


def text():
    words = r.choice(QUERIES).split() if r.random() < 0.6 else r.sample(WORDS, r.randint(1, 3))
    at, x = r.randrange(len(words)), r.random()
    word, cut = words[at], r.randrange(len(words[at]))
    words[at] = (word[:cut] + word[cut + 1:] or word if x < 0.2 else "-" + word if x < 0.26 else word + "s" if x < 0.32 else f"{word[:cut]} {word[cut:]}" if x < 0.36 else word)
    if x > 0.9:
        words[:2] = [r.choice(['"%s %s"', "%s%s", "%s-%s"]) % (words[0], words[-1])]
    return " ".join(words)


def condition():
    return r.choice([{"stock": {"gte": r.randint(1, 5)}}, {"seller": f"s{r.randrange(6)}"}, {"price": {"lt": r.choice([3, 50])}}, {"title": {"words": r.choice(WORDS)}},
                     {"description": {"phrase": r.choice(["solid wood", "living room", "easy to"])}}, {"$not": {"seller": ["s0", "s1"]}}])


def some_id():
    return f"w{r.randrange(len(ROWS))}"


MEMBERS = [
    lambda s: {"prefix": not s.get("prefix")}, lambda s: {"typos": r.random() < 0.5}, lambda s: {"match": r.choice(["all", "most"])}, lambda s: {"synonyms": r.random() < 0.5},
    lambda s: {"in": r.sample(["title", "description", "class"], r.randint(1, 2))}, lambda s: {r.choice(["filter", "scope", "exclude"]): condition()},
    lambda s: {r.choice(["filter", "scope", "exclude", "in", "also", "similar", "spread", "pinned", "offset"]): None},
    lambda s: {"distinct": r.choice(["product", "seller"]), "members": r.choice([None, 3]), "count_distinct": r.random() < 0.5},
    lambda s: {"distinct": None, "members": None, "count_distinct": None}, lambda s: {"sort": r.choice(["relevance", "relevance", "best_match", "price:asc"])},
    lambda s: {"window": r.choice([5, 100, 400])}, lambda s: {"count_up_to": r.choice([10, 1000, "all"])}, lambda s: {"offset": r.choice([7, 95, 290])},
    lambda s: {"facets": ["class", {"field": "seller", "ignore_own_filter": True}, {"field": "price", "buckets": 6}, {"field": "path", "depth": 1, "q": r.choice([None, "f"])}]},
    lambda s: {"q": r.choice([s["q"][:-1] or "a", s["q"] + " ", s["q"].upper(), " ".join(reversed(s["q"].split())), s["q"] + " " + r.choice(WORDS)])},
    lambda s: {"score": "relevance * log(2 + sold) - price"}, lambda s: {"pinned": [{"id": some_id(), "position": r.randint(1, 20)}, some_id()]},
    lambda s: {"spread": {"field": "seller", "max": r.randint(1, 2), "per": r.choice([5, 12]), "depth": r.choice([15, 200])}},
    lambda s: {"candidates": [{"filter": condition(), "sort": "price:desc", "positions": [1, 3, 17]}]},
    lambda s: {"boosts": [{"filter": condition(), "points": 30, "candidates": 10}]}, lambda s: {"also": [{"id": some_id(), "points": 100}]},
    lambda s: {"similar": {"field": "look", "id": f"w{3 * r.randrange(99)}", "limit": r.choice([0, 5, 50]), "points": 100}}, lambda s: {"suggest": 3, "prefix": True},
    lambda s: {"highlight": ["title"]}, lambda s: {"preset": r.choice([None, "shopper"])}]


def sendable(search):
    scored = search.get("sort") == "relevance" or search.get("preset") and "sort" not in search
    left_out = () if scored else ("window", "score", "boosts", "candidates", "scores", "similar")
    return {k: v for k, v in search.items() if k not in left_out and v is not None}


def page(node, search):
    for _ in range(20):
        status, answer = rig.ask(node, "POST", "/v1/search", {**search, "fresh": True, "wait_ms": 5000})
        if status in (200, 400, 413):
            break
        time.sleep(0.3)
    return status, {k: "next" == k or v for k, v in answer.items() if k not in ("snapshot", "token")}


def pages_differ(search):
    """Whether five pages by cursor, of uneven sizes, differ from one long page."""
    node, search = r.choice(one.nodes + three.nodes), {k: v for k, v in search.items() if k != "offset"}
    whole, walked, further = page(node, {**search, "limit": 70})[1]["hits"], [], {"fresh": True, "wait_ms": 5000}
    for limit in r.sample(range(1, 15), 5):
        status, answer = rig.ask(node, "POST", "/v1/search", {**search, "limit": limit, **further})
        if status != 200:
            return status < 429
        walked += answer["hits"]
        if "next" not in answer:
            return walked != whole
        further = {"after": answer["next"], "newest": r.random() < 0.5}
    return walked != whole[:len(walked)]


for first in range(0, len(ROWS), 9000):
    change("POST", "/v1/writes", rig.lines({"put": listing(i)} for i in range(first, min(len(ROWS), first + 9000))))
pool, end, families, asked, refused, differing = concurrent.futures.ThreadPoolExecutor(3), rig.now() + int(seconds), [], 0, 0, 0
for turn in itertools.takewhile(lambda _: rig.now() < end, itertools.count()):
    if not families or r.random() < 0.5:
        families.append({"q": text(), "preset": "shopper", "scores": True, "limit": 12, "fields": ["price"]})
    search = dict(r.choice(families[-25:]))
    for _ in range(12):
        request = sendable(search)
        answers = list(pool.map(page, [one.nodes[0], plain, r.choice(three.nodes)], [request] * 3))
        asked, refused = asked + 1, refused + (answers[0][0] != 200)
        if any(each != answers[0] for each in answers) or answers[0][0] not in (200, 400):
            differing += 1
            names = [k for k in answers[0][1].keys() | answers[2][1].keys() if any(each[1].get(k) != answers[0][1].get(k) for each in answers)]
            print("DIFFERENT", json.dumps(request), *(f"\n    {status} {str({k: answer.get(k) for k in names})[:500]}" for status, answer in answers), flush=True)
        if answers[0][0] == 200 and r.random() < (0.6 if request.keys() & {"spread", "pinned", "candidates"} else 0.05) and pages_differ(request):
            differing += 1
            print("PAGES DIFFER", json.dumps(request), flush=True)
        search.update(r.choice(MEMBERS)(search))
    if turn % 10 == 9:
        ids = [r.randrange(len(ROWS)) for _ in range(r.choice([30, 1500]))]
        change("POST", "/v1/writes", rig.lines(r.choice([{"put": listing(i)}, {"delete": {"id": f"w{i}"}}, {"patch": {"id": f"w{i}", "stock": r.randint(0, 5), "price": 2}}]) for i in ids))
    if turn % 30 == 0:
        used = [word for each in families[-25:] for word in each["q"].split() if word.isalpha()] + WORDS[:5]
        change("PUT", "/v1/config/synonyms", {"synonyms": [{"words": [r.choice(used), " ".join(r.sample(WORDS, r.choice([1, 1, 2])))]} for _ in range(12)]})
    if turn % 200 == 150:
        change("POST", "/v1/config/reindex", {"fields": {"title": {**FIELDS["title"], **({"language": "en"} if turn % 400 == 150 else {})}}})
print(f"{asked} searches, {refused} refused by all: {differing} differ")
sys.exit(1 if differing else 0)
