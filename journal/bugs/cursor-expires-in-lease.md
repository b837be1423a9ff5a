# A use during a short cut was never reported

**Found by** the tester of the record, a model.

**How it showed.** A replica served a page while it was cut off for 3 s. The next page, well inside the lease, got `snapshot_expired` on every node.

**Cause.** A use was put in one report and forgotten, and reports were not acknowledged. Only the last 1.5 s were repeated, and only to a new parent.

**Fix.** `PinReports` repeats each use, a node's own or its children's, until the parent has answered a probe that carried it, for up to one lease. Pulses already name their probes, so no message changed. An answered use is
kept for a new parent for 1.5 s, and for as long as the present one is out of touch with the primary.

**Tests.** `PinsTest.aPageReadDuringACutKeepsItsSnapshot` failed before, with and without the relay inside the cut. 300 random seeds of the simulator pass, and the tester's script holds.

**Cost.** A use that is reported late holds its snapshot for a lease from then.
