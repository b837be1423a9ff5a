# The simulator held a builder to a lag limit that had been replaced

**Found by** seed 3196 of `partitions` on `6f097f8c`, which failed the whole check: "n8 serves without seq 5, committed 2.102 s ago, under its limit of 2.08 s".

**Cause.** The test was wrong, and the node was right. The limit in force was 4.98 s. Seq 3 began to lower it to 2.08 s, and seq 4 put 3.76 s in that place before the first had come into force.
n8 was a builder without a standby. It had committed seq 3, and [showed seq 4 early](../reads-with-a-lone-builder.md). A node obeys the limit of the snapshot that it serves, and so 3.76 s.
`ServesWithinLag` took the node's seq from that snapshot too, but its limit from the committed state. No client was ever told that 2.08 s was in force.

**Fix.** The invariant takes both from the snapshot that is served. That is stricter than before where an early round lowers the limit, and the limit in force still binds every node.
`TwoRowsTest.aLoneBuilderIsFreeOfAPendingLagLimitThatWasReplaced` has the case, and failed before the fix. The seed passes.

A model that did not write the change read it, and judged it as strict.
