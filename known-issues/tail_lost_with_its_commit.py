"""The worker dies with the broker, which loses 10 records that the index has, and every commit that names them. In the control nothing is lost."""
from rig import main
from uncommitted_tail_is_hidden import lose_tail

main(lambda c: lose_tail(c, kills_worker=True, loses_commits=True))
