#!/usr/bin/env python3
"""phases.py STACKS MEAN_US [first|last]: divides a search's time by the stacks that InStep wrote."""
import collections
import re
import sys

# The first rule that any frame meets names a sample's phase.
RULES = [
    ("parsing", r"SearchRequest\.parse|index/Json\.read"),
    ("highlights, suggestions", r"explain/"),
    ("hits", r"HitWriter|FacetGroup\.write"),
    ("scoring: stored headlines", r"scoreStored|readStored"),
    ("scoring: the rest", r"relevance/"),
    ("phrases in quotes", r"TextTester"),
    ("look-ups", r"TermFinder|StartFinder|WordIterator"),
    ("synonyms, guesses, typos", r"index/text/|QuerySynonyms|SynonymForms|GuessFilter|TypoFinder|Vocabulary"),
    ("opening lists, plans", r"WordForms|PrefixCache|WordLists|Planner\."),
    ("facets", r"FacetCounter"),
    ("filters, deletes", r"plan/Mask|RangeFilter|KeywordFilter|ConditionFilters|AnyOf\.keep|updates/"),
    ("matching", r"postings/|UnionPostings|Sieve|Grader|WordBitmaps|NearMatches|fuzzy/Level|fuzzy/Graded|SegmentMatcher|SegmentTerms|plan/"),
    ("sorts by value", r"search/sort/"),
    ("rank order", r"search/collect/"),
    ("distinct", r"ValueReader|ShownValues"),
    ("the rest", r""),
]
samples = collections.Counter()
for line in open(sys.argv[1]):
    stack, count = line.rsplit(" ", 1)
    if "Player.apply" in stack and (len(sys.argv) < 4 or ("InStep.ofLast" in stack) == (sys.argv[3] == "last")):
        samples[next(name for name, rule in RULES if re.search(rule, stack))] += int(count)
for name, _ in RULES:
    print(f"{samples[name] * float(sys.argv[2]) / samples.total():6.0f} {name}")
