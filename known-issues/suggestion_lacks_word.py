"""Only a hit that has the other words may suggest, so some listing must have every word of a suggestion.
The control adds listings that have the first word."""
from rig import CONTROL
from rig.catalogue import run


def check(shop):
    titles = ["Red steel kettle", "Oak coffee table", "Wool comforter"]
    titles += ["Stainless kettle", "Harlow coffee table"] if CONTROL else []
    shop.reset(*[{"id": f"a{i}", "title": title} for i, title in enumerate(titles)])
    faults = []
    for q, prefix in [("stainles ket", True), ("harlow co", True), ("harlow coffee", False)]:
        for suggestion in shop.search(q=q, prefix=prefix, preset="shopper", suggest=5)["suggestions"]:
            if not shop.titles(q=suggestion):
                faults.append(f"{q!r} suggests {suggestion!r}, and no listing has those words")
    return faults


run(check)
