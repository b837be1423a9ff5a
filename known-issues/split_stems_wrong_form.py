"""The last part of a split word is stemmed after English plurals are folded: "glas" as "gla", "folie" as "foly".

The control types the two words apart.
"""
from rig import CONTROL
from rig.catalogue import GERMAN, run

CASES = [("wein", "glas", "Gläser für Wein"), ("garten", "haus", "Garten Häuser"), ("schutz", "folie", "Schutz Folien"),
         ("auto", "batterie", "Batterien für das Auto")]


def check(shop):
    shop.reset("Garten Stühle")
    if not shop.titles(q="gartenstuhl"):
        raise RuntimeError("no split word is stemmed")
    faults = []
    for first, second, title in CASES:
        shop.reset(title)
        q = first + (" " if CONTROL else "") + second
        if not shop.titles(q=q, preset="shopper"):
            faults.append(f"{q} missed {title!r}")
    return faults


run(check, GERMAN)
