# The record is lost just as a new group is listed

Seed 8510 of `cluster` failed on `a7cf0932`: "the whole group runs with its disks, and the record is still lost".

**What happens.** The coordinators list the group of epoch 6. After 1 ms its four nodes are killed, and the record is lost. All come back with their disks, with logs that end at 6:479 and are committed to 5:478.
They refuse reads and writes, and wait for `tessera recover --new-cluster`. The simulator expects them to write the record again.

**Likely cause**, from the trace and the code, and not tested. No node has kept the new roster, only its promise of epoch 6. So `CoordinatorClient.known` gives a roster with no primary, and for that `ElectionQuorum.ofBeingNewest` accepts no answers.

**Why it is not mended.** Taking the word of the older group would change a rule of takeover. The claimant may have listed other nodes, which may have gone on, so that needs a proof.

## What we did

Nothing in the product. Nodes that know only of a claim cannot tell which group it listed, so waiting is the safe course, and [the manual](../manual-0.5.0/replication.md#a-lost-record) says that they do.
The simulator's check asked for more, and [was changed](../review-of-changed-tests.md#later-changes).
