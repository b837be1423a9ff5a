"""`kamera` finds "Kameras" and "Digitalkamera", but not "Digitalkameras". Nor does `kameras` find "Digitalkamera".

The control has a space before the last part.
"""
from rig import CONTROL
from rig.catalogue import GERMAN, run

CASES = [("Digital", "kamera"), ("Eck", "sofa"), ("Ersatz", "akku"), ("Spielzeug", "auto"), ("Senioren", "handy")]


def check(shop):
    faults = []
    for first, last in CASES:
        for q, ending in ((last, last + "s"), (last + "s", last)):
            title = first + (" " if CONTROL else "") + ending
            shop.reset(title)
            if not shop.titles(q=ending):
                raise RuntimeError(f"{ending} does not find {title!r}")
            if not shop.titles(q=q, preset="shopper"):
                faults.append(f"{q} missed {title!r}")
    return faults


run(check, GERMAN)
