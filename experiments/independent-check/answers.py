"""What a search or an export should answer, from docs/search.md and docs/matching.md."""

from collections import Counter, defaultdict
from datetime import datetime
from functools import cache

import filters
import relevance
from catalogue import HEADLINE, Catalogue
from workload import WORDS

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
    allowed = 0 if len(word) < 4 else 1 if len(word) < 9 else 2
    near = {other for form in _shortened(word) for other in _WORDS_BY_SHORTENED.get(form, ())}
    return [other for other in near if edits(word, other) <= allowed]


@cache
def completions(start: str, typos: int) -> list[str]:
    """The words that start so, give or take that many edits."""
    if not typos:
        return [word for word in WORDS if word.startswith(start)]
    likely = [word for word in WORDS if word.startswith(start[:2]) or start[3:5] in word]
    return [word for word in likely if any(edits(start, word[: len(start) + more]) <= typos for more in (-1, 0, 1))]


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


def _having(catalogue: Catalogue, fields: list[str], words: list[str]) -> set[str]:
    return set().union(*(catalogue.ids_with[name].get(each, ()) for name in fields for each in words))


def _exact(catalogue: Catalogue, request: dict, word: str, unfinished: bool, fields: list[str]) -> set[str]:
    """The ids that have the word in those fields with no typo."""
    ids = _having(catalogue, fields, completions(word, 0) if unfinished else [word])
    for rule in catalogue.synonyms if request.get("synonyms", True) else []:
        typed = rule.get("words", [rule.get("from")])
        if word in typed or catalogue.analysis > 1 and unfinished and len(word) > 3 and any(each.startswith(word) for each in typed):
            ids |= _synonyms(catalogue, rule, fields)
    return ids


def _synonyms(catalogue: Catalogue, rule: dict, fields: list[str]) -> set[str]:
    phrases = rule.get("words", [rule.get("to")])
    return set().union(*(set.intersection(*(_having(catalogue, fields, [each]) for each in phrase.split())) for phrase in phrases))


def _mistyped(catalogue: Catalogue, request: dict, word: str, unfinished: bool, fields: list[str]) -> set[str]:
    """The ids that have the word in those fields by a typo."""
    unknown = catalogue.analysis > 1 and not _having(catalogue, catalogue.searched, completions(word, 0) if unfinished else [word])
    meant = neighbours(word) if len(word) > 4 or unknown else []
    ids = _having(catalogue, fields, meant + (completions(word, 1) if unknown and unfinished and len(word) > 4 else []))
    for rule in catalogue.synonyms if unknown and request.get("synonyms", True) else []:
        if any(each in meant for each in rule.get("words", [rule.get("from")])):
            ids |= _synonyms(catalogue, rule, fields)
    return ids


def matches(catalogue: Catalogue, request: dict) -> dict[str, tuple]:
    """Each matching id, with its place among the groups of `best_match`. The place starts with the words lacking."""
    listings, schema = catalogue.listings, catalogue.schema
    if "q" not in request:
        return {each: EXACT for each in catalogue.candidates(request.get("filter", {})) if filters.admitted(schema, listings[each], request)}
    words = request["q"].split()

    def finders(how, fields: list[str]) -> list[set[str]]:
        return [how(catalogue, request, word, word == words[-1] and request.get("prefix", False), fields) for word in words]

    typos = request.get("typos") and (catalogue.analysis == 1 or len(set.intersection(*finders(_exact, catalogue.searched))) < 10)

    def exact_and_near(fields: list[str]) -> list[tuple[set, set]]:
        exact = finders(_exact, fields)
        return [(ids, ids | more) for ids, more in zip(exact, finders(_mistyped, fields) if typos else exact)]

    anywhere, headline = exact_and_near(catalogue.searched), exact_and_near(HEADLINE)
    had = Counter(each for _, near in anywhere for each in near)
    found, enough = [], 10
    for needed in range(len(words), 0, -1) if request.get("match") == "most" else [len(words)]:
        if len(found) < enough:
            found += [each for each, count in had.items() if count == needed]
            if needed < len(words) or len(found) < 10:
                enough = max(10, request.get("window", 300)) if request.get("sort") == "relevance" else 10

    whole_first = catalogue.analysis > 1 and request.get("prefix") and len(words[-1]) > 2
    as_it_stands = _having(catalogue, HEADLINE, words[-1:]) if whole_first else set()

    def place(listing_id: str) -> tuple:
        if all(listing_id in exact for exact, _ in anywhere):
            in_headline = all(listing_id in exact for exact, _ in headline)
            return *EXACT, not in_headline, not (in_headline and listing_id in as_it_stands)
        lacking = [word for word, (_, near) in zip(words, anywhere) if listing_id not in near]
        typo = any(listing_id in near and listing_id not in exact for exact, near in anywhere)
        outside = len(words) - len(lacking) - sum(listing_id in near for _, near in headline)
        return len(lacking), typo, outside, sum(map(len, lacking))

    return {each: place(each) for each in found if filters.admitted(schema, listings[each], request)}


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
            counts = [(each, sum(filters.holds(catalogue.schema, listing, name, each) for listing in listings)) for each in facet["ranges"]]
        else:
            tally = Counter(value for listing in listings for value in set(filters.values(catalogue.schema, listing, name)))
            counts = sorted(tally.items(), key=lambda entry: (-entry[1], entry[0]))[:10]
        answer["facets"][name] = [{"value": value, "count": count} for value, count in counts]
    return answer


def _place(catalogue: Catalogue, keys: list[str], listing_id: str, best_match: tuple) -> tuple:
    listing, place = catalogue.listings[listing_id], []
    for name, _, direction in (key.partition(":") for key in keys):
        if direction:
            values = filters.values(catalogue.schema, listing, name)
            values = [datetime.fromisoformat(value).timestamp() if name == "created" else value for value in values]
            place.append((not values, [value if direction == "asc" else -value for value in values]))
        else:
            place.append(best_match)
    return *place, *rank(listing)


def _ordered(catalogue: Catalogue, request: dict, found: dict[str, tuple]) -> tuple[list[tuple], dict[str, dict]]:
    """The places of the pinned listings and the matches, in order, each ending with its id; and the scores that hits show."""
    sort, scores = request.get("sort", "best_match"), {}
    places = sorted(_place(catalogue, [sort] if isinstance(sort, str) else sort, *match) for match in found.items())
    if sort == "relevance":
        size = request.get("window", 300 if any(place[0] for place in found.values()) else 100)
        scores = relevance.scores(catalogue, request, [place[-1] for place in places[:size]])
        places = sorted((-scores[place[-1]]["score"] if place[-1] in scores else float("inf"), *place) for place in places)
    pinned = [(0, at, each) for at, each in enumerate(request.get("pinned", []))
              if each in catalogue.listings and filters.admitted(catalogue.schema, catalogue.listings[each], request)]
    first = {place[-1] for place in pinned}
    return pinned + [(1, *place) for place in places if place[-1] not in first], {each: scores[each] for each in scores.keys() - first}


def _distinct(catalogue: Catalogue, name: str, places: list[tuple]):
    shown = set()
    for place in places:
        values = filters.values(catalogue.schema, catalogue.listings[place[-1]], name)
        if shown.isdisjoint(values):
            shown.update(values)
            yield place


def search(catalogue: Catalogue, request: dict, after: tuple | None) -> tuple[dict, tuple | None]:
    """The answer without its snapshot, token and `next`; and if the page is full, where it ends in the order."""
    found = matches(catalogue, request)
    places, scores = _ordered(catalogue, request, found)
    if "distinct" in request:
        places = list(_distinct(catalogue, request["distinct"], places))
    limit = request.get("limit", 20)
    page = ([each for each in places if each > after] if after else places[request.get("offset", 0) :])[:limit]
    counted = _counted(catalogue, request, found)
    answer = {"hits": [chosen(catalogue.listings[each[-1]], request.get("fields")) for each in page], "total": counted[1]}
    if request.get("count_distinct"):
        bound = 10_000 if request["count_up_to"] == "all" else request["count_up_to"]
        answer["distinct_total"] = {"value": min(len(places), bound), "exact": len(places) <= bound}
    if request.get("scores"):
        answer["scores"] = [scores.get(each[-1]) for each in page]
    if request.get("match") == "most":
        answer["fallback"] = any(place[0] for place in found.values())
    return answer | _facets(catalogue, request, counted), page[-1] if 0 < limit == len(page) else None


def export(catalogue: Catalogue, request: dict, after: tuple | None) -> list[dict]:
    """Whole listings, in order."""
    part, parts = request.get("part", [0, 1])
    ids = [each for each in matches(catalogue, request) if parts == 1 or murmur3(each.encode()) % parts == part]
    listings = (catalogue.listings[each] for each in ids)
    return sorted((listing for listing in listings if after is None or rank(listing) > after), key=rank)
