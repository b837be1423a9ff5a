"""A delete of all that lacks the word barstool deletes "Bar stool". The control spells it as one word."""
from rig import CONTROL
from rig.catalogue import run


def check(shop):
    title = "Barstool" if CONTROL else "Bar stool"
    shop.reset(title)
    shop.call("POST", "/v1/writes", {"delete_where": {"$not": {"title": {"words": "barstool"}}}})
    return [] if shop.titles() else [f"{title!r} was deleted"]


run(check)
