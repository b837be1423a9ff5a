"""The scores of docs/ranking.md, for a query with no prefix, typos or synonyms."""

from itertools import pairwise

import filters
from catalogue import HEADLINE, Catalogue

WEIGHTS = {"words": 40, "headline": 20, "whole_word": 50, "exact_form": 30, "adjacent": 15, "title_share": 40, "rank": 15}


def _thousandths(part: int, whole: int) -> int:
    return 1000 * part // whole if whole else 0


def _words(listing: dict, fields: list[str]) -> list[str]:
    return [word for name in fields for word in listing.get(name, "").lower().split()]


def _text_parts(catalogue: Catalogue, listing: dict, query: list[str]) -> dict[str, int]:
    anywhere, headline, title = (_words(listing, fields) for fields in (catalogue.searched, HEADLINE, ["title"]))
    whole = _thousandths(sum(min(len(word), 8) for word in query if word in headline), sum(min(len(word), 8) for word in query))
    return {
        "words": _thousandths(sum(word in anywhere for word in query), len(query)),
        "headline": 1000 * (bool(query) and all(word in headline for word in query)),
        "whole_word": whole,
        "exact_form": whole,
        "adjacent": _thousandths(len(set(pairwise(query)) & set(pairwise(title))), max(len(query) - 1, 0)),
        "title_share": _thousandths(sum(word in query for word in title), len(title)),
    }


def scores(catalogue: Catalogue, request: dict, window: list[str]) -> dict[str, dict]:
    """Each id of the window, with its entry of `scores`."""
    weights, result = WEIGHTS | request.get("weights", {}), {}
    popularities = sorted(catalogue.listings[each].get("popularity", 0) for each in window)
    for listing_id in window:
        listing = catalogue.listings[listing_id]
        parts = _text_parts(catalogue, listing, request.get("q", "").split())
        parts["rank"] = _thousandths(popularities.index(listing.get("popularity", 0)), len(window) - 1)
        boosts = sum(boost["points"] for boost in request.get("boosts", []) if filters.passes(catalogue.schema, listing, boost["filter"]))
        score = sum(weights[name] * part for name, part in parts.items()) + 1000 * boosts
        result[listing_id] = {name: part / 1000 for name, part in (parts | {"score": score}).items()} | {"boosts": boosts}
    return result
