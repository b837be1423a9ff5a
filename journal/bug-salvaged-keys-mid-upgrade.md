# Keys that are given up in mid-upgrade settle as never applied

**Open.** It is the rest of [`lost-keys-settle-never-applied`](bug-lost-keys-settle-never-applied.md), shown twice by the model that tested that fix.

**Cause.** The time of the loss is kept in the checkpoint, which 0.4.0 could then not read. So before the formats rise it is not kept.

**To try.** Saying `never_applied` of no key until then would be safe, but would fail the Java client's `settle` in every upgrade. The log's last forced epoch may tell the two cases apart.
