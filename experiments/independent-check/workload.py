"""Invents listings, operations, synonyms and queries.

No word has an `s` or an `e`, so that folding plurals plays no part, and many are an edit or two apart.
"""

import random
import time

import ballast

RECEIPT = "receipt"
UNCHECKED = {"seller": [RECEIPT, ballast.SELLER]}  # No other query has these among its hits.
ADDED_FIELDS = [f"extra{n}" for n in range(8)]
OWN_FIELDS = {"specs": {"type": "attributes"}, "boxed": {"type": "boolean"}, "weight": {"type": "decimal", "places": 2}}
COUNTERS, COUNTER_STOCK = [f"k{n}" for n in range(8)], 10
HOT_IDS = 400  # Of each kind: plain, versioned, and mixed.

# The last release counted within the filters for "most", and gave totals only for the facets that ignore their own filter.
# It lacks nested filters, the members of `_page` and conditional writes, and stores OWN_FIELDS without indexing them.
either_release = False


def misspelt(word: str, rng=random) -> str:
    at, letter = rng.randrange(len(word) - 1), rng.choice("bdgklmnprtaiou")
    before, after = word[:at], word[at + 1 :]
    return rng.choice([before + after, before + letter + after, before + letter + word[at:],
                       before + after[0] + word[at] + after[1:]])


def _vocabulary() -> list[str]:
    rng, words = random.Random(1), {}
    while len(words) < 4000:
        word = "".join(rng.choice("bdgklmnprt") + rng.choice("aiou") for _ in range(rng.randint(2, 5)))
        for stem in (word, misspelt(word, rng)):
            words[stem + "k"] = None
    return list(words)


WORDS = _vocabulary()


def word() -> str:
    return WORDS[int(len(WORDS) * random.random() ** 1.7)]


def text(least: int, most: int) -> str:
    return " ".join(word() for _ in range(random.randint(least, most)))


VALUES = {
    "title": lambda: text(2, 5).title(),
    "description": lambda: text(3, 14),
    "brand": lambda: random.choice(WORDS[500:540]),
    "category": lambda: f"c{random.randrange(25)}",
    "seller": lambda: f"s{random.randrange(200)}",
    "tags": lambda: [f"t{random.randrange(30)}" for _ in range(random.randrange(4))],
    "price": lambda: random.randrange(1, 20000) / 100,
    "stock": lambda: random.randrange(12),
    "popularity": lambda: random.randrange(-20, 3000) / 4,
    "created": lambda: f"2026-{random.randint(1, 12):02}-{random.randint(1, 28):02}T{random.randrange(24):02}:00:00Z",
    "specs": lambda: {f"a{random.randrange(6)}": random.choice([None, [], ["x", "y"], *"xyzuv"]) for _ in range(random.randrange(4))},
    "boxed": lambda: random.random() < 0.4,
    "weight": lambda: random.randrange(40),  # Whole, so that it fits both of the field's types.
    "note": lambda: {"serial": random.getrandbits(70)},
}


_last_put: dict[str, dict] = {}


def stamp() -> dict:
    """Feeds send this with most changes. It is outside the schema."""
    return {"updated_at": time.strftime("%FT%TZ", time.gmtime())} if random.random() < 0.8 else {}


def listing(listing_id: str) -> dict:
    fields = {name: make() for name, make in VALUES.items() if random.random() < 0.93}
    _last_put[listing_id] = {"id": listing_id, **fields, random.choice(ADDED_FIELDS): word(), **stamp()}
    return _last_put[listing_id]


def listing_again(listing_id: str) -> dict:
    """Mostly what was last put, with few changes or none, as a feed of whole listings sends it."""
    if listing_id not in _last_put or random.random() < 0.25:
        return listing(listing_id)
    last = _last_put[listing_id]
    return last if random.random() < 0.25 else {name: value for name, value in (last | changes(listing_id)).items() if value is not None}


def changes(listing_id: str) -> dict:
    pool = ["price", "stock"] if random.random() < 0.75 else list(VALUES)
    names = random.sample(pool, random.randint(1, 2))
    return {"id": listing_id, **{name: VALUES[name]() if random.random() < 0.95 else None for name in names}, **stamp()}


def amounts() -> dict:
    amount = {"stock": random.randint(-2, 2), "price": random.randint(-99, 99) / 100, "popularity": random.randint(-9, 9) / 4}
    return dict(random.sample(list(amount.items()), random.randint(1, 2)))


def version() -> int:
    """Up to 20 s late."""
    return int(time.time() * 2) - random.randrange(40)


def hot_id() -> str:
    return random.choice("pvm") + str(int(HOT_IDS * random.random() ** 2))


def cold_id(listings: int) -> str:
    return f"b{random.randrange(listings)}"


def operation(listing_id: str) -> dict:
    """Ids in `v` always have a version; ids in `m` have one half of the time."""
    draw = random.random()
    if draw < 0.27:
        result = {"put": listing_again(listing_id)}
    elif draw < 0.33 and not either_release:
        result = {"patch": {"id": listing_id, **stamp()}, "add": amounts()}
    elif draw < 0.92:
        result = {"patch": changes(listing_id)}
    else:
        result = {"delete": {"id": listing_id}}
    if listing_id[0] == "v" or listing_id[0] == "m" and random.random() < 0.5:
        result["version"] = version()
    return result


def synonyms() -> list[dict]:
    """Among the commonest words, which queries often have. No word is in two rules."""
    pool = random.sample(WORDS[:60], 60)
    rules = [{"words": [pool.pop(), pool.pop()]} for _ in range(8)]
    rules += [{"from": pool.pop(), "to": pool.pop()} for _ in range(8)]
    return rules + [{"from": pool.pop(), "to": pool.pop() + " " + pool.pop()} for _ in range(4)]


def entries(most: int, depth=0) -> dict:
    low = random.randrange(15000) / 100
    choices = {
        "category": [VALUES["category"]() for _ in range(8)],
        "tags": [f"t{n}" for n in random.sample(range(30), 10)],
        "brand": random.sample(WORDS[500:540], 12),
        "price": {"gte": low, "lt": low + 80},
        "stock": random.choice([{"gt": 0}, {"lte": 5}, [0, 3], {}]),
        "created": {"gte": VALUES["created"]()},
        "popularity": {"gte": 0, "lte": 400},
    }
    if not either_release and random.random() < 0.5:
        choices |= {
            "tags": random.choice([{"all": ["t1", f"t{random.randrange(4)}"]}, {"exists": random.random() < 0.5}]),
            "specs": random.choice(["a1", {"exists": False}]),
            f"specs.a{random.randrange(7)}": random.choice([["x", "z"], {"all": ["x", "y"]}, {"exists": False}]),
            "boxed": random.choice([True, False, {"exists": False}]),
            "weight": random.choice([{"lt": 20.25}, {"gte": 7}, {"exists": False}]),
        }
        if depth < 2:
            inner = [entries(2, depth + 1) for _ in range(3)]
            choices |= {"$and": inner[:2], "$or": inner[random.randrange(3) :], "$not": inner[0]}
    return dict(random.sample(list(choices.items()), random.randint(min(depth, 1), most)))


def query() -> dict:
    """The members that searches and exports share."""
    request = {"filter": entries(2), "exclude": entries(1) if random.random() < 0.3 else {}}
    if random.random() < 0.01:
        request["exclude"] |= UNCHECKED
        return request
    if random.random() < 0.2:
        aisles = [{"seller": VALUES["seller"]()}, {"category": VALUES["category"]()}, {"id": [hot_id() for _ in range(60)]}]
        request["filter"] |= random.choice(aisles)
        return request
    words = list({word(): None for _ in range(random.choice([1, 1, 1, 2, 2, 3]))})
    if random.random() < 0.3:
        request["typos"] = True
        words = [misspelt(each) if random.random() < 0.5 else each for each in words]
    if random.random() < 0.3:
        request["prefix"] = True
        words[-1] = words[-1][: random.randint(1, 7)]
    if len(words) > 1 and random.random() < 0.6 and not (either_release and (request["filter"] or request["exclude"])):
        request["match"] = "most"
    if random.random() < 0.1:
        request["synonyms"] = False
    return request | {"q": " ".join(dict.fromkeys(words))}


def _page(request: dict) -> dict:
    """Adds the members that arrange a page of results."""
    draw = random.random()
    if draw < 0.3:
        keys = [name + random.choice([":asc", ":desc"]) for name in random.sample(["stock", "boxed", "weight", "price"], random.randint(1, 3))]
        request["sort"] = keys + random.choice([[], ["best_match"]])
    elif draw < 0.7:
        request = {name: value for name, value in request.items() if name not in ("prefix", "typos")}
        request |= {"sort": "relevance", "scores": True, "synonyms": False} | random.choice([{}, {"window": random.choice([7, 30])}])
        request |= random.choice([{}, {"weights": {"rank": 60}}, {"boosts": [{"filter": entries(1, 1), "points": random.randint(-50, 50)}]}])
    if random.random() < 0.5:
        request["distinct"] = random.choice(["seller", "brand", "tags", "specs.a0", "weight"])
        request["count_distinct"] = random.random() < 0.3
    if random.random() < 0.3:
        request["offset"] = random.choice([1, 5, 20, 100])
    if random.random() < 0.3:
        request["pinned"] = list({hot_id(): None for _ in range(random.randint(1, 8))})
    if random.random() < 0.2:
        request["facets"] = random.sample(["specs", "specs.a1", "boxed"], 2)
    return request


def search() -> dict:
    request = query() | {"limit": random.choice([0, 5, 20, 20, 50, 250]), "count_up_to": random.choice([30, 1000, "all"])}
    if random.random() < 0.4:
        request["sort"] = random.choice(["price", "price", "stock", "created", "popularity"]) + random.choice([":asc", ":desc"])
    if random.random() < 0.7:
        request["fields"] = random.sample([*VALUES, "updated_at"], 2)
    if random.random() < 0.35:
        ranges = [{"lt": 50}, {"gte": 25, "lte": 120.5}, {"gt": 120.5}]
        request["facets"] = random.sample(
            ["tags", {"field": "brand", "ignore_own_filter": True}, {"field": "category"},
             {"field": "price", "ranges": ranges, "ignore_own_filter": random.random() < 0.5}], 2)
        if either_release:
            request["facets"] = [(each if isinstance(each, dict) else {"field": each}) | {"ignore_own_filter": True} for each in request["facets"]]
    return request if either_release or random.random() < 0.5 else _page(request)
