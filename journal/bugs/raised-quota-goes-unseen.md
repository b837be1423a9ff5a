# Standbys never noticed a raised quota

**Found by** `QuotaTest.aBatchThatWasTooLargeForTheQuotaIsTakenOnceThatIsRaised`, when another change moved the role to the one node that had not met its quota. Without that change it failed with `-Dseed=4`.

**Cause.** A node probes for a raised quota only after it has refused a write. A primary refuses a batch that fits no standby before they see it, so they never probed, and it refused such batches for ever.

**Fix.** The primary counts those refusals in its probe replies, and a child that sees the count change takes it for a refusal of its own.
