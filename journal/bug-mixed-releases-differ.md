# Two releases answer one search differently

**Partly fixed.** The one rule that was changed on purpose is mended. Where an earlier release is wrong, no fix exists.

**Found** as a caveat in the manual, and shown by the operator tester, a model.

**How it showed.** During the upgrade from 0.1.0, `most` with a filter found 4 listings on an old node and none on a new one, at one snapshot. The old node's cursor got an empty page, and is [refused](bug-foreign-cursor-taken.md).

**Cause.** 0.1.0 gives up words by the count of matches within the filters. Later releases counted among all listings, from the moment that a node was upgraded.

**The first attempt** counted within the filters while the formats were those of 0.1.0. But 5 of 150 seeds of the simulator failed `ONE_PREFIX`: the rise of the formats takes no seq, so the answer at one snapshot changed at the rise.
Giving the rise a seq was weighed. Every checker would have had to learn of a seq that no client asked for.

**Fix.** The rule changes where answers change anyway, at a re-index. A cluster that comes straight from 0.1.0 keeps that release's rule for as long as it has analysis 1. The analysis alone cannot decide, since `7a438ea` counts among
all listings under analysis 1 too, and its clusters would then differ in their own upgrade. So the rise from log format 1 to 3 notes in the configuration that it skipped 2, and the rise changes no answer.

**Tests.** `SnapshotsTest.mostAnswersAsTheClustersLastReleaseDidUntilAReindex` failed before. The upgrade tests had taken `match` out of filtered searches while old nodes ran. They keep it, and check both releases against the oracle.
`UpgradeIT` and the rolling upgrade from 0.1.0 pass, and the tester's script holds. So do 150 seeds of the simulator that were all made to roll out, and 120 random catalogues that were made to use the older rule.

**Cost.** One more type of record in log format 3. Such a cluster gets the newer rule only by a re-index.

## What has no fix

The other differences are mended bugs: hits that a prefix missed, a part of the relevance score, marks in highlights. Take a request for which the earlier release's answer is wrong, and the moment when its last node is stopped to be upgraded.

1. The cluster must stay available, so a new node answers, at some snapshot.
2. The stopped node may come back with its old release, which the manual promises, and may as well be only cut off. It replays the log, and can then be asked `at` that snapshot. Its program cannot be changed, so it gives its wrong answer.
3. So the two agree only if the new node gave that wrong answer too.

Each way out breaks another promise. Copying the old answers means keeping both old engines and knowingly answering wrongly. Refusing those searches, or passing them to an old node, leaves nobody to answer from that moment until the formats rise, a minute later
or never. Shutting the old node out before the first new answer ends going back, and halfway through an upgrade would take half of the nodes out. A cursor of such a search is refused across releases where it would mislead.

With all three releases in one cluster the two earlier ones already disagree about `most`. If the log then rises to format 2, new nodes change their rule without a seq.
