"""Seconds after the start, when all nodes but the first two and the last are started at once."""
LEAF_JOINS = 40
STEADY = 55
FLAT_OUT = 90
FAILOVER = 130
TENTH = 155
QUIET = 195
RESTART = 215
END = 245
