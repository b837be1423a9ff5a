#!/usr/bin/env python3
"""Sorts, ranges, counts and facets that no word narrows, for `tessera-bench aged --searches`.

    bin/tessera-bench workload listings --count 200000 --listings 40000000 |
        experiments/hard_searches.py > hard.ndjson
"""
import collections
import json
import random
import sys

SORTS = [f"{field}:{way}" for field in ("price", "created", "stock") for way in ("asc", "desc")]
IN_STOCK = {"stock": {"gt": 0}}
ALL = {"count_up_to": "all"}

listings = [listing for listing in map(json.loads, sys.stdin) if listing.get("price")]
draw = random.Random(1)


def category(listing):
    value = listing["category"]
    return value if isinstance(value, str) else value[0]


largest = {"category": collections.Counter(map(category, listings)).most_common(1)[0][0]}


def searches(listing):
    """One search of each class, by a shopper who is after this listing."""
    price = float(listing["price"])
    low, high = round(price * draw.uniform(0.4, 0.9)), round(price * draw.uniform(1.1, 2)) + 1
    wide = {"price": {"gte": low, "lte": high}}
    own = {"category": category(listing)}
    three = {"category": [category(other) for other in [listing, *draw.sample(listings, 2)]]}
    word = {"q": draw.choice(listing["title"].split())}
    sort = {"sort": draw.choice(SORTS)}
    by_price = {"sort": draw.choice(SORTS[:2])}
    facets = {"facets": ["brand", draw.choice(["condition", "tags"])]}
    return {
        "sort-all": sort,
        "sort-mid": by_price | {"filter": wide},
        "sort-other": {"sort": draw.choice(["created:desc", "stock:desc"]), "filter": wide},
        "sort-cat": sort | {"filter": own | IN_STOCK},
        "sort-cat-mid": by_price | {"filter": own | wide},
        "sort-cats": sort | {"filter": three},
        "sort-word": sort | word,
        "paged": sort | {"filter": own},
        "range-narrow": {"filter": {"price": {"gte": price, "lte": round(price * 1.001, 2)}}},
        "range-wide": {"filter": wide},
        "count-stock": ALL | {"filter": IN_STOCK},
        "count-cat": ALL | {"filter": own},
        "count-cond": ALL | {"filter": {"condition": listing["condition"]}},
        "count-word": ALL | word,
        "count-price": ALL | {"filter": wide},
        "facets": ALL | facets | {"filter": largest},
        "facets-stock": ALL | facets | {"filter": largest | IN_STOCK},
    }


for _ in range(200_000):
    kind, search = draw.choice(list(searches(draw.choice(listings)).items()))
    search["fields"] = ["id", "title", "price", "stock"]
    print(json.dumps({"class": kind, "search": search}, separators=(",", ":")))
