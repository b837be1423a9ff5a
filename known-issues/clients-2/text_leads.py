#!/usr/bin/env python3
"""Leads of the first round on text, as (listing's title, q, whether it should match). --control has their plain kin."""
import rig

CASES = {
    "lao_tone": ("ຂ້າວ", "ຂາວ", False),  # rice, white
    "khmer_sign": ("កាំ", "កា", False),
    "burmese_tone": ("ကား", "ကာ", False),  # car, to shield
    "point_after_hyphen": ("Pencil lead-.5mm", "5mm", False),
    "plus_of_next_phrase": ("S24 case, plus screen protector", "s24+", False),
    "hidden_html": ("<p>Kettle</p><div hidden>toaster</div>", "toaster", False),
    "cut_tag": ('<p>Kettle</p><img src="toaster', "toaster", False),
    "thousands_then_number": ("10000 100%", "10 000 100%", True),
}
CONTROLS = {
    "point": ("Pencil lead .5mm", "5mm", False), "plus": ("S24 case, screen protector", "s24+", False),
    "html": ('<p>Kettle</p><img src="toaster">', "toaster", False), "thousands": ("10000 cotton", "10 000 cotton", True),
    "hindi_vowel": ("काम", "कम", False),
}


def test():
    c = rig.Cluster(replicas=1)
    cases = CONTROLS if rig.CONTROL else CASES
    c.put(*({"id": name, "title": title} for name, (title, _, _) in cases.items()))
    # Listings that match exactly, so that no guess is tried.
    c.put(*({"id": "exact " + name, "title": q} for name, (_, q, _) in cases.items()))
    wrong = [name for name, (_, q, wanted) in cases.items() if bool(c.count(q=q, filter={"id": name})) != wanted]
    return bool(wrong), "wrong: %s" % wrong


rig.main(test)
