# `import` took the end of a range of times for an offset

**Found by** a model that read the importer's rules for dates.

**How it showed.** `31/01/2026 09:30-10:30`, a delivery slot, was stored as 09:30 in the zone -10:30, which is 20:00 UTC. Nothing was reported.

**Cause.** The pattern took any minus and clock after a time for an offset.

**Fix.** A time without seconds that has a minus and a clock joined to it is rejected, unless it follows a `T`. With the year first it is rejected only if the second clock is later, since programs do write `2026-01-31 09:30-05:00`.

**Test.** Three rows of `ImporterTest.aValueHasOneMeaningOrIsReported` failed without it. Five more show that offsets are still read.

**Cost.** `2026-01-31 03:30-05:00` has both meanings, and is now rejected. A range past midnight with the year first, `2026-01-31 22:00-02:00`, is still read as an offset, as ISO 8601 would have it.
