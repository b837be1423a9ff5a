# `recover` passed over a running node that had the best log

**Found by** the operator's-tools tester, a model. The node with every acknowledged write had a disk that took 0.4 s for a sync, and `recover` was sent to the other. All ten
writes were lost, and the slow node then dropped its log.

**Cause.** Two short waits decided who counted as absent: 400 ms for the poll, and 500 ms for the fence, whose answer takes three syncs.

**Fix.** `Forcing` calls the roll until every registered node has answered, for up to 20 s, which outlasts a dead node's entry. If one is still silent it refuses, and names
it. It also asks the known nodes that are not registered, and gives a node that stands aside that time to mend itself. The claim then waits for each node that answered, and is
given up after 30 s rather than go on without one. The hint that a connection was refused is not used here, since it is still set when that node has started again.

An ordinary takeover that rests on restarted nodes had the same 500 ms. It gives the nodes that answered its poll 3 s. And `recover` reported failure after 15 s while a large
copy was going well; it waits for as long as the takeover is under way.

**Tests.** Four scenarios in `ForcedRecoveryTest`: a slow fence, a node that stands still, one that is cut off, and one that falls silent after the poll. The weakenings
`FORCED_WITHOUT_THE_SLOW` and `FORCED_WITHOUT_THE_SILENT` put the old waits back, and both lose the write. `NO_TIME_TO_ASK_ALL` was no longer caught, because the new wait
covers its scenario too, so it takes out both waits.

**Cost.** `recover` takes 3 s while any known node is absent, up to 15 s more just after a crash, and 20 s while a node stands aside.

**Left.** A node that is still reading its disk at start-up has not registered, and counts as absent.
