# A replica that heard nothing held its pin past the lease

**Found by** the replication tester, a model.

**How it showed.** With a lease of 2 s, a replica behind a firewall that let its messages out kept its snapshot on the others for 13 s.

**Cause.** It went on reporting its position, which could not move, until its stream had been dead for 10 s.

**Fix.** A node reports no pins while its parent is not answering. It [keeps them](cursor-expires-in-lease.md), and reports them if the parent answers again within the lease. That covers a copy's pin too.

**Tests.** `PinsTest.aReplicaThatHearsNothingHoldsNothingPastItsLease` failed before. In the tester's script the snapshot went after 3.7 s.

**Cost.** Such a node serves until the lag limit, and its uses then hold nothing on the others, as under a cut both ways.
