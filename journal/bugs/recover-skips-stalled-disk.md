# `recover` passed over a running node whose sync had stalled

**Found by** the recovery tester, a model. [The fix for hung standbys](hung-standby-returns.md) had caused it, and it was never released.

**How it showed.** The only standby with the last ten writes stalled in a sync. `recover` went on without it after 20 s, and the writes were lost.

**Cause.** A node in trouble reported no log, and `recover` weighed only the others.

**Fix.** [The fix for a lost segment](lost-segment-drops-catalogue.md) closed it: a node in trouble reports its true log, and `recover` is refused while such a node has the best.

**Test.** `SalvageTest.anEmptyNodeIsNotPreferredToTheOnlySurvivorThoughThatIsDamaged` covers that refusal for a damaged node. For a stalled disk there is only the tester's script, which showed the bug before and holds.

**Cost.** The operator must stop such a node to go on without it.
