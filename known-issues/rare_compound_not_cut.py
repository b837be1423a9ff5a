"""A German compound is not cut after a rare cluster of letters. The control gives the last part another first one."""
from rig import CONTROL
from rig.catalogue import GERMAN, run


def check(shop):
    title = "Seidenbluse" if CONTROL else "Dirndlbluse"
    shop.reset(title)
    return [] if shop.titles(q="bluse", preset="shopper") else [f"bluse missed {title!r}"]


run(check, GERMAN)
