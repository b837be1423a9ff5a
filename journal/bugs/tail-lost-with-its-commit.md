# Kafka lost a tail together with its commit

**Open.** The model that mended [the uncommitted tail](uncommitted-tail-is-hidden.md) found this rest of it.

Kafka may lose the commit with the tail, while the task ends before it can save a copy. One power cut under a lone broker and its worker does that.

Nothing kept in Kafka can mend it. Take two runs, in one of which the lost records were never sent. After the fault, Kafka's disk is the same in both and the worker has no state, so the next task does the same in both. It is wrong in one, or fails after every crash.

Only the index differs. It has each listing's origin, which is how [a lost record's own key](sink-drops-after-kafka-goes-back.md) shows the loss. A fix would have the cluster keep each log's furthest offset and leader, through restores and across partitions.
That is new replicated state with a request to read it, and was not tried.

**Test.** `known-issues/run tail-lost-with-its-commit`.
