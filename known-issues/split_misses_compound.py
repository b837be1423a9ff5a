"""A German word is split into two, but its first half is not looked for among the parts of compounds.

The control types the two words apart.
"""
from rig import CONTROL
from rig.catalogue import GERMAN, run

CASES = [("damen", "jacke", "Damenlederjacke schwarz"), ("garten", "tisch", "Gartenbeistelltisch aus Akazie"),
         ("kinder", "fahrrad", "Kindermountainbike, Fahrrad mit Licht"), ("leder", "jacke", "Jacke aus Rindleder")]


def check(shop):
    faults = []
    for first, second, title in CASES:
        shop.reset(title)
        if not shop.titles(q=f"{first} {second}"):
            raise RuntimeError(f"{first} {second} does not find {title!r}")
        q = first + (" " if CONTROL else "") + second
        if not shop.titles(q=q, preset="shopper"):
            faults.append(f"{q} missed {title!r}, which {first} {second} finds")
    return faults


run(check, GERMAN)
