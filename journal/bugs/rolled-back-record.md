# A stale node repaired a record that had gone back

**Fixed.** Found by a model that reviewed the known issues, and shown on real processes in 2 runs of 2.

**How it showed.** The coordinator came back with an early copy of its directory. A former primary started beside two emptied nodes, wrote its own roster over the record, and took over.
Ten acknowledged listings were lost and a token was issued twice, with no `recover`.

**Cause.** Knowing more than the record was taken for knowing the truth.

**Fix.** Such a record now counts as lost, and [only evidence](../lost-record-evidence.md) brings it back.

**Tests.** `RolledBackRecordTest.aStaleNodeBesideEmptyOnesDoesNotRepairIt` failed before. `LostRecordIT` plays it on real processes. An older scenario had required a standby to repair the record alone, and now requires that it does not.
