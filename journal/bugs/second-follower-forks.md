# Forcing a second follower left two clusters that took writes

**Found by** a model [checking follower clusters](../checking-the-followers.md), on real processes.

**How it showed.** A source had two followers. One was promoted as planned, and the other then by force. The command said "The old source takes no more writes", both followers took writes, and the forced one's `settle` said `never_applied` of a batch that the other had acknowledged.

**Cause.** `Deposed` spoke for its sender alone, and the winner took it for the whole history. The deposing also overwrote the only record of the sender's heir. The simulator showed a second way in: a source that one forced follower had deposed gave the same answer to another.

**Fix.** A deposed cluster's record names the cluster that took the writes after it: its heir, or else the first that deposed it. `Deposed` carries that. The winner tells that cluster too, and so on down the chain, and drops its rival only when all have answered. Until then the command claims nothing, and `settle` vouches for nothing. Two that were both forced meet this way, and rank decides.

- The record cannot miss an heir, since an heir takes over only once the release is recorded. The choice is made from the record that the compare-and-set replaces.
- A source that had taken the writes back must not name its old heir, which may be gone for good. So a deposed lineage keeps `sourcePartitions`, which shows whether it followed.
- The chain is kept only in the winner's memory. The first rival stays in the log until the end, so a new primary walks it again, and no stored format changes.

| option, weighed on paper | why not |
| --- | --- |
| Refuse the forced promotion while the heir is known to be alive | It would save the heir's writes, but only if the source answers in those 5 s. The chain is needed anyway for one that answers later. It is worth adding. |
| The source passes the word on, and answers when its heir has | The heir may be able to reach only the winner, and a deposed source is likely to be stopped. |
| Log each successor as a rival | It would survive the loss of both the source and the winner's primary, but needs a new kind of turn. Without it that case only waits, for `--source-is-gone`. |

**Test.** `SecondFollowerTest` is the simulator's first use of a third cluster. Its first two scenarios failed before, with one partition and with two, and each has a weakening. The third, in which the source was forced too, needs the fix only if the follower draws the higher id. So it has no standing weakening: without `wasForcedUnseen` it failed with `-Dseed=4`, and passed with 1 to 3.

**What remains.**

- The forced follower wins, though the heir is healthy and newer. The command says after which seq writes are lost, and the heir keeps them on its disks.
- Clusters learn of each other only through the source. If that never returns, two promoted followers both go on. The forced ones claim and vouch for nothing, unless the operator says `--source-is-gone`.
- An owner does not know that another follower has been forced until it is told. In that window its `settle` can err, as an old region's can.
- No random seed has three clusters, and no scenario has a chain of more than two.
