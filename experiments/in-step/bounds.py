#!/usr/bin/env python3
"""bounds.py LISTINGS QUERIES: counts what lists of headlines, lists of pairs and block summaries could save.

The files are as `tessera-bench workload` prints them. Words are runs of letters and digits, less a final s.
"""
import collections
import json
import re
import sys

COMMON = 1 / 2000


def words(text):
    return {word.removesuffix("s") for word in re.findall(r"[a-z0-9]+", text.lower())} - {"a", "and", "for", "the", "with", "of", ""}


anywhere, headline, docs = collections.Counter(), collections.Counter(), []
for line in open(sys.argv[1]):
    listing = json.loads(line)
    top = words(listing["title"] + " " + listing.get("brand", ""))
    docs.append((top, top | words(listing.get("description", "") + " " + listing.get("type", ""))))
    headline.update(top)
    anywhere.update(docs[-1][1])
common = {word for word, count in anywhere.items() if count >= COMMON * len(docs)}
for name, index in ("in headlines", 0), ("anywhere", 1):
    sizes = [len(doc[index] & common) for doc in docs]
    print(f"pairs of the {len(common)} common words {name}: {sum(n * (n - 1) / 2 for n in sizes) / len(docs):.0f} postings a listing")
print(f"single words: {anywhere.total() / len(docs):.0f} postings a listing, {headline.total() / len(docs):.0f} in headlines")

texts, pairs, sums = set(), set(), collections.Counter()
for line in open(sys.argv[2]):
    search = json.loads(line)["search"]
    rarest = sorted((word for word in words(search.get("q", "")) if anywhere[word]), key=lambda word: (anywhere[word], word))[:2]
    if len(rarest) == 2 and not search.get("prefix"):
        # A bitmap costs about as much as a list of one listing in 160.
        shares = [anywhere[word] / len(docs) for word in rarest]
        cost = sum(share if share < 1 / 32 else 1 / 160 for share in shares)
        sums["cost"] += cost
        sums["share of the postings that are in headlines"] += cost * sum(headline[word] for word in rarest) / sum(anywhere[word] for word in rarest)
        sums["share with both words common"] += cost * (rarest[0] in common)
        for block in 64, 512:
            sums[f"share in blocks of {block} that have the other word"] += cost * sum(
                own * (1 - (1 - other) ** block) for own, other in (shares, shares[::-1])) / sum(shares)
        sums["share whose pair came before"] += cost * (tuple(rarest) in pairs)
        if search["q"] not in texts:
            sums["new"] += cost
            sums["seen"] += cost * (tuple(rarest) in pairs)
        texts.add(search["q"])
        pairs.add(tuple(rarest))
print("of the cost of reading each search's two rarest lists:")
for name, part in sums.items():
    if name.startswith("share"):
        print(f"  {part / sums['cost']:.0%} {name}")
print(f"  {sums['seen'] / sums['new']:.0%} the same, among new texts")
