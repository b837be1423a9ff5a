# A coordinator that was killed while it rejoined never started again

**Found by** the replication tester, a model. It killed a coordinator just as that had stored what it had missed. Every later start ended with "The current
epoch, 1, is older than the last zxid".

**Cause.** A ZooKeeper 3.9.6 follower stores the leader's transactions and then its `currentEpoch`. That order is needed, but its own start-up refuses the state between the two.

**Fix.** If the last transaction's epoch is above `currentEpoch` and not above `acceptedEpoch`, `CoordinatorServer` stores that epoch before ZooKeeper looks. A transaction
of an epoch comes after all that the epoch began with, so the member's vote is true. That also covers a kill while `currentEpoch.tmp` is still empty.

Two other ways were reasoned and not built. Storing `acceptedEpoch` would claim a history that the member may hold only in part. Setting the data aside would leave a member
that cannot vote, so one more fault would stop the ensemble.

**Test.** `RecordKeeperTest.aMemberThatStoppedBeforeItStoredItsEpochStartsAndVotes` failed at the start without the fix, in both its forms. With it, the member forms a quorum
with a stale one, and the newest record survives.

**Cost.** In that state the data is loaded twice. Not measured.
