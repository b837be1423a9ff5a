#!/usr/bin/env python3
"""every_read.py HOST:PORT [SECONDS [KINDS]]: times each kind of read through HTTP, one at a time.

The node holds `bazaar`'s listings, schema and synonyms. Inputs are drawn from its own listings,
and not from that workload's queries. Each kind runs for SECONDS, twice over, and the second pass
is reported. KINDS is a regular expression. See journal/text-at-search-time.md.
"""
import http.client
import json
import random
import re
import statistics
import sys
import time

connection = http.client.HTTPConnection(sys.argv[1])
seconds = float(sys.argv[2]) if len(sys.argv) > 2 else 0.5
chosen = re.compile(sys.argv[3] if len(sys.argv) > 3 else "")
draw = random.Random(1)


def send(path, body=None):
    connection.request("POST" if body else "GET", path, body and json.dumps(body))
    answer = connection.getresponse()
    return answer.status, answer.read()


def export(body):
    return [json.loads(line)["listing"] for line in send("/v1/export", body)[1].splitlines() if b'"listing"' in line[:12]]


size = json.loads(send("/v1/search", {"limit": 0, "count_up_to": "all"})[1])["total"]["value"]
listings = export({"part": [0, max(1, size // 8000)]})
all_words = [word for one in listings for word in re.findall(r"[A-Za-z]{3,}", one["title"])]


def value(field):
    while field not in (one := draw.choice(listings)):
        pass
    return one[field]


def values(field, count):
    return [value(field) for _ in range(count)]


def run_of(count, field="title"):
    words = re.findall(r"[A-Za-z]{2,}", value(field))
    start = draw.randrange(max(1, len(words) - count + 1))
    return " ".join(words[start:start + count])


def words(count):
    return " ".join(draw.choices(all_words, k=count))


def slip(text):
    return " ".join(word[:2] + word[3:] if len(word) > 5 else word for word in text.split())


def page(q=None, **more):
    return "/v1/search", {"q": q or run_of(2), "preset": "shopper", "limit": 24, "fields": ["title", "price"], **more}


def browse(**more):
    return "/v1/search", {"limit": 24, "fields": ["title", "price"], **more}


def second(request):
    path, body = request
    return path, {**body, "after": json.loads(send(path, body)[1]).get("next")}


def ranges(count):
    return [{"gte": i * 3, "lt": i * 3 + 2} for i in range(count)]


KINDS = {
    "get": lambda: ("/v1/listings/" + value("id"), None),
    "get, absent": lambda: ("/v1/listings/x" + value("id"), None),
    "1,000 gets": lambda: ("/v1/gets", {"ids": list(set(values("id", 1000))), "fields": ["price"]}),
    "one word": lambda: page(words(1)),
    "two words": page,
    "five words": lambda: page(run_of(5)),
    "four unrelated words": lambda: page(words(4)),
    "12 unrelated words": lambda: page(words(12)),
    "30 unrelated words": lambda: page(words(30)),
    "a pasted title": lambda: page(value("title")),
    "a pasted description": lambda: page(run_of(30, "description")),
    "500 words, literal": lambda: browse(q=words(500)),
    "an id as q": lambda: page(value("id")),
    "typos": lambda: page(slip(run_of(3))),
    "German": lambda: page("größe " + words(1) + " für kopfhörer"),
    "Japanese": lambda: page("防水バッグ " + words(1)),
    "Russian": lambda: page("чехол для телефона " + words(1)),
    "a size": lambda: page(f"{draw.randint(1, 40)}x{draw.randint(1, 40)} 1/2\" {words(1)}"),
    "one letter typed": lambda: page(words(1)[0], prefix=True),
    "a start typed": lambda: page(words(1)[:4], prefix=True),
    "a word and a letter typed": lambda: page(words(1) + " " + words(1)[0], prefix=True),
    "suggestions": lambda: page(run_of(2)[:-2], prefix=True, suggest=10),
    "suggestions, 200 hits": lambda: page(slip(run_of(2)), prefix=True, suggest=20, limit=200),
    "phrase": lambda: page(f'"{run_of(2)}"'),
    "phrase of unrelated words": lambda: page(f'"{words(2)}"'),
    "phrase of common words": lambda: page('"%s %s"' % tuple(draw.sample("and for with the of to in".split(), 2))),
    "phrase with a hyphen": lambda: page(f'"{run_of(2).replace(" ", "-")}"'),
    "minus": lambda: page(f"{words(1)} -{words(1)}"),
    "title's words": lambda: browse(filter={"title": {"words": run_of(2)}}),
    "title's phrase": lambda: browse(filter={"title": {"phrase": run_of(2)}}),
    "description's words": lambda: browse(filter={"description": {"words": words(1)}}),
    "words excluded": lambda: page(words(1), exclude={"title": {"words": words(1)}}),
    "description absent": lambda: page(words(1), filter={"description": {"exists": False}}),
    "highlights": lambda: page(highlight=["title"]),
    "highlights, descriptions": lambda: page(highlight=["title", "description"]),
    "highlights, 200 hits": lambda: page(words(1), highlight=["title", "description"], limit=200),
    "200 whole hits": lambda: page(words(1), limit=200, fields=None),
    "1,000 whole hits": lambda: browse(limit=1000, filter={"category": value("category")[0]}, fields=None),
    "offset 2,000": lambda: page(words(1), offset=2000),
    "offset 10,000, by price": lambda: browse(offset=10000, sort="price:asc", filter={"category": value("category")[0]}),
    "offset 2,000, distinct": lambda: page(words(1), offset=2000, distinct="product"),
    "second page": lambda: second(page(words(1))),
    "second page, distinct": lambda: second(page(words(1), distinct="seller")),
    "window of 1,000": lambda: page(words(1), window=1000),
    "by price": lambda: page(words(1), sort="price:asc"),
    "by stock": lambda: page(words(1), sort="stock:desc"),
    "by time": lambda: page(words(1), sort="created:desc"),
    "by three keys": lambda: page(words(1), sort=["free_shipping:desc", "rating:desc", "price:asc"]),
    "all by three keys": lambda: browse(sort=["free_shipping:desc", "rating:desc", "price:asc"], filter={"price": {"gt": draw.random()}}),
    "distinct of three values": lambda: page(words(1), distinct="condition"),
    "count of distinct": lambda: page(words(1), distinct="product", count_distinct=True, count_up_to=10000),
    "count of all": lambda: page(words(1), count_up_to="all"),
    "facets of all": lambda: page(words(1), count_up_to="all", facets=["brand", "category", "specs"]),
    "facet of 1,000 values": lambda: page(words(1), facets=["seller", "brand"], facet_limit=1000),
    "facet of 100 ranges": lambda: page(words(1), facets=[{"field": "price", "ranges": ranges(100)}]),
    "100 brands": lambda: page(words(1), filter={"brand": values("brand", 100)}),
    "5,000 sellers": lambda: page(words(1), filter={"seller": values("seller", 5000)}),
    "5,000 ids": lambda: browse(filter={"id": values("id", 5000)}),
    "5,000 ids excluded": lambda: page(words(1), exclude={"id": values("id", 5000)}),
    "100 ranges": lambda: page(words(1), filter={"price": ranges(100)}),
    "$or of 100": lambda: browse(filter={"$or": [{"brand": brand, "price": {"lt": 30}} for brand in values("brand", 100)]}),
    "also of 1,000": lambda: page(also=[{"id": one, "points": 30} for one in set(values("id", 1000))]),
    "100 pinned": lambda: page(pinned=list(set(values("id", 100)))),
    "candidates": lambda: page(words(1), candidates=[{"sort": "created:desc", "limit": 100}, {"sort": "price:asc", "limit": 100}]),
    "explain 20": lambda: page(explain=list(set(values("id", 20))), filter={"stock": {"gt": 0}}),
    "export of a seller": lambda: ("/v1/export", {"filter": {"seller": value("seller")}}),
    "export of two words": lambda: ("/v1/export", {"q": run_of(2), "typos": True, "fields": ["price"]}),
    "export of a 100th": lambda: ("/v1/export", {"part": [draw.randrange(100), 100]}),
}

print(f"{size} listings\n| kind | reads | median ms | worst ms | median KB | refused |\n| --- | --- | --- | --- | --- | --- |")
for is_reported in (False, True):
    for kind, make in KINDS.items():
        if not chosen.search(kind):
            continue
        millis, sizes, refused = [], [], []
        end = time.monotonic() + seconds
        while time.monotonic() < end or len(millis) < 3:
            request = make()
            start = time.perf_counter()
            status, answer = send(*request)
            millis.append(1000 * (time.perf_counter() - start))
            sizes.append(len(answer) / 1000)
            refused += [] if status in (200, 404) else [answer[:120].decode()]
        if is_reported:
            print(f"| {kind} | {len(millis)} | {statistics.median(millis):.1f} | {max(millis):.0f} | {statistics.median(sizes):.0f} | {len(refused) or ''} {''.join(refused[:1])} |", flush=True)
