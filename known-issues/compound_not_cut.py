"""A German compound is never cut after pp or tsch, so `stuhl` misses "Klappstuhl" and `jacke` "Steppjacke".

The control gives the same last parts other first ones.
"""
from rig import CONTROL
from rig.catalogue import GERMAN, run

# The first part, the control's, and the last.
CASES = [("Klapp", "Dreh", "stuhl"), ("Stepp", "Regen", "jacke"), ("Klapp", "Schreib", "tisch"), ("Stepp", "Woll", "decke"),
         ("Stopp", "Wand", "uhr"), ("Papp", "Trink", "becher"), ("Lutsch", "Kau", "tablette"), ("Rutsch", "Fuß", "matte")]


def check(shop):
    faults = []
    for first, other, last in CASES:
        title = (other if CONTROL else first) + last
        shop.reset(title)
        if not shop.titles(q=last, preset="shopper"):
            faults.append(f"{last} missed {title!r}")
    return faults


run(check, GERMAN)
