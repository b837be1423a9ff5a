# Seqs after a forced recovery or a restore

**The problem.** A forced epoch added 2^40 to the seq of the log that survived. That log may never have heard of an earlier forced
epoch. Force a recovery on two replicas, lose them, and force another on the old standbys: both histories begin at the same seq.
Tokens carry an epoch and were refused, but `at` is a bare number and named another listing. Restores of two backups collided in the
same way. The simulator had never forced twice. `ForcedRecoveryTest` does, and failed at once.

**What is needed.** The new seq must be *above* all that were issued, and not merely different: a node takes a larger `at` for one
that is still to come, and answers `too_stale` for ever. It must also stay below 2^53, since JavaScript and `jq` read it as a double.

| option | verdict |
| --- | --- |
| A random jump | Collisions are unlikely, but half of all lost seqs are then "still to come". |
| Epoch × 2^40 | Only 8,192 epochs fit, and a restore's epoch was already the time in seconds. |
| Count the forced recoveries in the coordinator's record | Right for recoveries. A restore has new coordinators, so nothing is left to count with. |
| The time in microseconds, always | Right for restores. But a recovery would then rest on a clock, though the coordinator knows better. |
| No new format: an empty commit that spans the gap | Old nodes could replay it. But it publishes a snapshot in the middle of the gap, under a number that may be taken. |
| Seq is 1,000 × the epoch, and the epoch jumps | Chosen. One number orders tokens and seqs alike, and the coordinator's record already keeps it. |

A forced recovery adds 10^10 to the epoch, which leaves 10^13 seqs and passes nine jumps of the old kind. A restore takes the time in
milliseconds, which is above 180 such recoveries. The two meet in a restored cluster: a full jump would put it 116 days into the
future, and a restore during those days would land below it. So a recovery stops at the time when that is nearer.

**What it rests on.** A cluster that was never restored needs no clock. After a restore, seq grows more slowly than a million a second,
so any later reading of a clock that is roughly right is above it. A clock that is behind the known epoch is ignored.

**A clock that is behind the last restore.** At first we thought that nothing could tell such a machine so. But the directory of backups outlives
every cluster. Each restore now leaves its epoch there, and the next takes the highest of those and of all the backups' epochs. It also takes the time to be
no earlier than the newest backup, since a machine that boots in 1970 would otherwise start at a seq of a few million. With the first restore's clock a day
ahead, `BackupIT` got `too_stale` for a lost seq, and now gets `write_lost`. We passed over refusing such a restore: it may be the earlier clock that was wrong, and the shop would
then stay down until that time came. A restore that cannot use the time jumps by one and a half forced recoveries. With a jump of one, it would have opened at
the very seq of a forced recovery in the cluster before it. What remains is a wrong clock together with a directory that is read-only, or was copied before the last restore.

**Old nodes.** The first release read any non-zero byte as "add 2^40", and would have numbered the same snapshots differently without
a word. So this one record has version 2, at which such a node stands aside, and the recovery is refused while one is running. Falling back
to the old jump for as long as the cluster's log format is 1 was rejected: a cluster with a dead node may stay there, and that is just when it is forced.

**Later.** The clocks are gone. A restore takes [a new cluster id](new-cluster-ids.md), and only a forced recovery under an intact record still jumps.
