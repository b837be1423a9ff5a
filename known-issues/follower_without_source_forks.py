"""A follower's lost coordinators are made again without `--follow`. Later it gives up a damaged record."""
import runpy

from rig import ARGUMENTS

ARGUMENTS += ["lost-record", "no-follow"]
runpy.run_module("salvaged_follower_forks")
