"""What a search or an export should answer, from docs/search.md and docs/matching.md."""

import operator
from collections import Counter, defaultdict
from datetime import datetime
from functools import cache

from catalogue import HEADLINE, SEARCHED, Catalogue
from workload import WORDS

BOUNDS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
EXACT = (0, False)


def edits(a: str, b: str) -> int:
    """Letters added, dropped or changed, and neighbours swapped."""
    rows = [list(range(len(b) + 1))]
    for i, x in enumerate(a, 1):
        row = [i]
        for j, y in enumerate(b, 1):
            row.append(min(rows[-1][j] + 1, row[-1] + 1, rows[-1][j - 1] + (x != y)))
            if i > 1 and j > 1 and x == b[j - 2] and y == a[i - 2]:
                row[j] = min(row[j], rows[-2][j - 2] + 1)
        rows.append(row)
    return rows[-1][-1]


def _shortened(word: str) -> set[str]:
    """Words within two edits of each other share one of these."""
    forms = {word}
    for _ in range(2):
        forms |= {form[:i] + form[i + 1 :] for form in forms for i in range(len(form))}
    return forms


_WORDS_BY_SHORTENED = defaultdict(list)
for _word in WORDS:
    for _form in _shortened(_word):
        _WORDS_BY_SHORTENED[_form].append(_word)


@cache
def neighbours(word: str) -> list[str]:
    allowed = 0 if len(word) < 5 else 1 if len(word) < 9 else 2
    near = {other for form in _shortened(word) for other in _WORDS_BY_SHORTENED.get(form, ())}
    return [other for other in near if edits(word, other) <= allowed]


def murmur3(data: bytes) -> int:
    def times(a, b):
        return a * b & 0xFFFFFFFF

    def rotated(a, bits):
        return (a << bits | a >> 32 - bits) & 0xFFFFFFFF

    h = 0
    for at in range(0, len(data), 4):
        block = data[at : at + 4]
        h ^= times(rotated(times(int.from_bytes(block, "little"), 0xCC9E2D51), 15), 0x1B873593)
        if len(block) == 4:
            h = (times(rotated(h, 13), 5) + 0xE6546B64) & 0xFFFFFFFF
    h ^= len(data)
    h = times(h ^ h >> 16, 0x85EBCA6B)
    h = times(h ^ h >> 13, 0xC2B2AE35)
    return h ^ h >> 16


def _listed(value) -> list:
    return value if isinstance(value, list) else [value]


def _values(listing: dict, name: str) -> list:
    return _listed(listing.get(name, 0 if name == "popularity" else []))


def _holds(listing: dict, name: str, wanted) -> bool:
    for value in _values(listing, name):
        for each in _listed(wanted):
            if all(BOUNDS[bound](value, to) for bound, to in each.items()) if isinstance(each, dict) else value == each:
                return True
    return False


def _passes(listing: dict, request: dict) -> bool:
    return all(_holds(listing, *entry) for entry in request.get("filter", {}).items()) and not any(
        _holds(listing, *entry) for entry in request.get("exclude", {}).items())


def _finders(catalogue: Catalogue, request: dict, word: str, last: bool, fields: list[str]) -> tuple[set, set]:
    """The ids that have the word in those fields: with no typo, and with or without one."""

    def having(words):
        return set().union(*(catalogue.ids_with[name].get(each, ()) for name in fields for each in words))

    exact = having([each for each in WORDS if each.startswith(word)] if last and request.get("prefix") else [word])
    for rule in catalogue.synonyms if request.get("synonyms", True) else []:
        if word in rule.get("words", [rule.get("from")]):
            for phrase in rule.get("words", [rule.get("to")]):
                exact |= set.intersection(*(having([each]) for each in phrase.split()))
    return exact, exact | having(neighbours(word)) if request.get("typos") else exact


def _candidates(catalogue: Catalogue, filters: dict):
    for name in ("seller", "category"):
        if isinstance(filters.get(name), str):
            return catalogue.ids_with[name][filters[name]]
    return catalogue.listings.keys() & filters["id"] if "id" in filters else catalogue.listings


def matches(catalogue: Catalogue, request: dict) -> dict[str, tuple]:
    """Each matching id, with its place among the groups of `best_match`. The place starts with the words lacking."""
    listings = catalogue.listings
    if "q" not in request:
        return {each: EXACT for each in _candidates(catalogue, request.get("filter", {})) if _passes(listings[each], request)}
    words = request["q"].split()
    anywhere = [_finders(catalogue, request, word, word == words[-1], SEARCHED + catalogue.added_fields) for word in words]
    headline = [_finders(catalogue, request, word, word == words[-1], HEADLINE) for word in words]
    had = Counter(each for _, near in anywhere for each in near)
    found = []
    for needed in range(len(words), 0, -1) if request.get("match") == "most" else [len(words)]:
        if len(found) < 10:
            found += [each for each, count in had.items() if count == needed]

    def place(listing_id: str) -> tuple:
        if all(listing_id in exact for exact, _ in anywhere):
            return *EXACT, not all(listing_id in exact for exact, _ in headline)
        lacking = [word for word, (_, near) in zip(words, anywhere) if listing_id not in near]
        typo = any(listing_id in near and listing_id not in exact for exact, near in anywhere)
        outside = len(words) - len(lacking) - sum(listing_id in near for _, near in headline)
        return len(lacking), typo, outside, sum(map(len, lacking))

    return {each: place(each) for each in found if _passes(listings[each], request)}


def rank(listing: dict) -> tuple:
    return -listing.get("popularity", 0), listing["id"]


def chosen(listing: dict, fields: list[str] | None) -> dict:
    return listing if fields is None else {name: listing[name] for name in ["id", *fields] if name in listing}


def _counted(catalogue: Catalogue, request: dict, ids) -> tuple[list[dict], dict]:
    bound = request.get("count_up_to", 1000)
    first = sorted((catalogue.listings[each] for each in ids), key=rank)[: None if bound == "all" else bound]
    return first, {"value": len(first), "exact": len(first) == len(ids)}


def _facets(catalogue: Catalogue, request: dict, counted: tuple[list[dict], dict]) -> dict:
    answer = defaultdict(dict)
    for facet in request.get("facets", []):
        facet = facet if isinstance(facet, dict) else {"field": facet}
        name, (listings, total) = facet["field"], counted
        if facet.get("ignore_own_filter"):
            if name in request["filter"]:
                wider = request | {"filter": {other: value for other, value in request["filter"].items() if other != name}}
                listings, total = _counted(catalogue, request, matches(catalogue, wider))
        answer["facet_totals"][name] = total
        if "ranges" in facet:
            counts = [(each, sum(_holds(listing, name, each) for listing in listings)) for each in facet["ranges"]]
        else:
            tally = Counter(value for listing in listings for value in set(_values(listing, name)))
            counts = sorted(tally.items(), key=lambda entry: (-entry[1], entry[0]))[:10]
        answer["facets"][name] = [{"value": value, "count": count} for value, count in counts]
    return answer


def search(catalogue: Catalogue, request: dict, after: tuple | None) -> tuple[dict, tuple | None]:
    """The answer without its snapshot, token and `next`; and if the page is full, where it ends in the order."""
    found = matches(catalogue, request)
    name, _, direction = request.get("sort", "best_match").partition(":")

    def order(listing_id: str) -> tuple:
        listing = catalogue.listings[listing_id]
        if not direction:
            return found[listing_id], *rank(listing)
        values = [datetime.fromisoformat(value).timestamp() if name == "created" else value for value in _values(listing, name)]
        return (not values, [value if direction == "asc" else -value for value in values]), *rank(listing)

    limit = request.get("limit", 20)
    page = sorted(each for each in map(order, found) if after is None or each > after)[:limit]
    counted = _counted(catalogue, request, found)
    answer = {"hits": [chosen(catalogue.listings[each[-1]], request.get("fields")) for each in page], "total": counted[1]}
    if request.get("match") == "most":
        answer["fallback"] = any(place[0] for place in found.values())
    return answer | _facets(catalogue, request, counted), page[-1] if 0 < limit == len(page) else None


def export(catalogue: Catalogue, request: dict, after: tuple | None) -> list[dict]:
    """Whole listings, in order."""
    part, parts = request.get("part", [0, 1])
    ids = [each for each in matches(catalogue, request) if parts == 1 or murmur3(each.encode()) % parts == part]
    listings = (catalogue.listings[each] for each in ids)
    return sorted((listing for listing in listings if after is None or rank(listing) > after), key=rank)
