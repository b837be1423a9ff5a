# `schema add` could not count misfits if that outlasted a snapshot

**Found by** a model that read 0.4.0's code. The field was added, and the command and each repeat of it exited with 1.

**Cause.** The count was one export, which ends at `--max-pin-age` or when old snapshots take too much disk.

**Fix.** A slice whose snapshot expires is read again as two, each at its own snapshot, down to 256 slices. A listing is in one slice, so none is counted twice.

**Test.** `MisfitReportTest.aCatalogueThatOutlastsItsSnapshotIsCountedInSlices`, which fails without it. The script holds.

**Cost.** What was read before an expiry is read again. The count is then not of one snapshot.

**What lost.** Pages with `newest` cannot expire, but repeat or skip a listing whose rank changes.
