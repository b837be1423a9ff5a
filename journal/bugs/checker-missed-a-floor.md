# The simulator did not tell its checker of a rise of the version floor

**Found by** seed 136 of `cluster` on `2511d091`: "no batch was given seq 152", and then 412s for a floor that no state gave.

**Cause.** The test was wrong, and the nodes were right. A primary logged two rises of the floor and lost power. Its successor committed both in one task, so only the second showed in its configuration.
`OneFloor` read the log in such a case, but never on a machine that had ever been damaged, since `Store.read` would report the damage to the node. The successor had been. When the sound node committed the same records, the last floor was known already, so its log was not read either.
The checker thus saw a gap at the first rise, and its oracle stopped there. `OneThesaurus` never read the log, so it could miss a change of synonyms in the same way.

**Fix.** `OneHistory` hands the configuration in each committed record to the invariants. On a machine that was damaged it reads through `Store.reader`, which reports nothing to the node, and passes over a record that fails its checksum. No check, fault or workload changed.
The seed passes, and counts three rises where it counted two. `FoundBySimulationTest` has the case as a script, which failed before the fix.

**Not chosen.** Reading the log of every sound machine would cover this seed, but not a run in which every machine has been damaged.
