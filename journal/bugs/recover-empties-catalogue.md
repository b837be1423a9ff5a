# `recover` preferred an empty node to the only survivor

**Found by** a second tester of the operator's tools, a model, in two forms. The survivor had one flipped bit in a run of keys, or it stood still for 2 s. Each time the whole catalogue was given up.

**Cause.** A node that stood aside reported an empty log, so any sound node outranked it. The pause was [the short poll](recover-skips-best-log.md).

**Fix.** A damaged node reports how far its log is sound. If that is the best log, `recover` names the node, which can [go on without the damaged piece](lost-segment-drops-catalogue.md). When every
running node is empty, it is refused unless `--give-up catalogue` is added. An ordinary takeover still looks only at the logs that it could adopt.

**Tests.** `SalvageTest.anEmptyNodeIsNotPreferredToTheOnlySurvivorThoughThatIsDamaged` and `emptyNodesGoOnOnlyIfTheCatalogueIsGivenUp`. The simulated operator of the random runs answers such a refusal by
emptying the damaged node, since the checks of the history do not know of a salvage.

**Cost.** A damaged node of an earlier release must be upgraded or stopped before `recover`.
