"""The worker dies with the broker, which loses 10 records that the index has, and every commit that names them. In the control nothing is lost.

The argument is the index's number of partitions.
"""
from rig import ARGUMENTS, main
from uncommitted_tail_is_hidden import lose_tail

main(lambda c: lose_tail(c, kills_worker=True, loses_commits=True, partitions=int(ARGUMENTS[0])))
