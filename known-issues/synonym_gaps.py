"""Two synonyms that the manual promises are not applied.

A rule applies "by their stems" and to a part of a split word, but not both at once. It applies inside a run of Japanese, but not to both characters of a run of two.
--control types the same words apart.
"""
from rig import CONTROL, until
from rig.catalogue import GERMAN, run

RULES = [{"words": ["handtuch", "frottier"]}, {"from": "猫", "to": "ねこ"}, {"from": "碗", "to": "bowl"}]
CASES = [("Bade Frottier", "badehandtücher", "bade handtücher"), ("ねこ bowl", "猫碗", "猫 碗")]


def check(shop):
    shop.reset(*(title for title, *_ in CASES))
    until(lambda: shop.call("PUT", "/v1/config/synonyms", {"synonyms": RULES, "if_since": 0})[0] == 200, 30, "the rules")
    queries = {apart if CONTROL else joined: title for title, joined, apart in CASES}
    return [f"{q} missed {title!r}" for q, title in queries.items() if title not in shop.titles(q=q)]


run(check, GERMAN)
