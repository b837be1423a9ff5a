"""Which order of near matches finds the most known items, with no corpus statistics?

    python3 experiments/near_order.py DIR

DIR is as for `tessera-bench recall`. Words are split more crudely than Tessera splits them, so
the shipped order scores a point or so differently here. See journal/most-words.md.
"""

import csv
import re
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Held:
    """How much of a query one listing has."""

    words: int = 0
    letters: int = 0
    headline_words: int = 0
    headline_letters: int = 0


ORDERS = {
    "words, then headline words (shipped)": lambda h: (-h.words, -h.headline_words, -h.letters),
    "headline words, then words": lambda h: (-h.headline_words, -h.words, -h.letters),
    "their sum": lambda h: (-h.words - h.headline_words, -h.letters - h.headline_letters),
    "letters, twice in the headline": lambda h: (-h.letters - h.headline_letters,),
}
ENOUGH = (10, 30, 100, sys.maxsize)


def rows(name):
    with open(Path(sys.argv[1], name), encoding="utf-8") as file:
        return list(csv.DictReader(file))


def words(text):
    found = re.findall(r"[a-z0-9]+", text.lower().replace("'s", ""))
    return {w[:-1] if len(w) > 3 and w[-1] == "s" and w[-2] != "s" else w for w in found}


def measure(sought, listed, right):
    holders = defaultdict(list)
    for listing in listed:
        headline = words(listing["title"] + " " + listing["manufacturer"])
        for word in headline | words(listing["description"]):
            holders[word].append((listing["id"], word in headline))

    in_ten, first = defaultdict(int), defaultdict(int)
    known = [product for product in sought if product["id"] in right]
    for product in known:
        held = defaultdict(Held)
        for word in words(product["title"]):
            for listing, in_headline in holders[word]:
                held[listing].words += 1
                held[listing].letters += len(word)
                held[listing].headline_words += in_headline
                held[listing].headline_letters += in_headline * len(word)
        counts = sorted((each.words for each in held.values()), reverse=True)
        for enough in ENOUGH:
            least = min(counts[:enough], default=0)
            matches = [listing for listing in held if held[listing].words >= least]
            for name, key in ORDERS.items():
                page = sorted(matches, key=lambda listing: (key(held[listing]), listing))[:10]
                in_ten[enough, name] += not right[product["id"]].isdisjoint(page)
                first[enough, name] += not right[product["id"]].isdisjoint(page[:1])

    for (enough, name), count in in_ten.items():
        bound = "all" if enough == sys.maxsize else enough
        print(f"  {bound:>3} {name:38} {count / len(known):6.1%} {first[enough, name] / len(known):6.1%}")


def main():
    shops = {"idAmazon": rows("amazon.csv"), "idGoogleBase": rows("google.csv")}
    for source, target in ("idAmazon", "idGoogleBase"), ("idGoogleBase", "idAmazon"):
        right = defaultdict(set)
        for pair in rows("matches.csv"):
            right[pair[source]].add(pair[target])
        print(f"{source} among {target}: in the first ten, and first")
        measure(shops[source], shops[target], right)


main()
