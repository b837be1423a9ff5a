#!/usr/bin/env python3
"""A German compound is not found by a part that starts with a vowel, unless that start is on a list."""
import rig

CASES = [("Sitzecke", "ecke"), ("Kaminecke", "ecke"), ("Wanduhr", "uhr"), ("Kuchenecke", "ecke"), ("Holzigel", "igel")]
CONTROL = [("Netzadapter", "adapter"), ("Herbstjacke", "jacke")]
rig.run_cases([("de", text, q, True) for text, q in CASES], [("de", text, q, True) for text, q in CONTROL], "de")
