# A new vector field leaves a gap in the feed of changes

**Found by** a model that tested the feed, before its release.

A listing stored `"look": [0.5, 0.25]` outside the schema. After `schema add look --type vector` a whole export gave `[127, 64]`, but the feed gave no change, so the consumer's copy differed for good.

**Cause.** A change of the schema ended only the feeds that have a filter, since no other type alters a stored value. Vectors are rounded, and were built beside the feed.

**Fix.** A schema with a vector field that the one before lacked, by name and dimensions, ends the history.

**Set aside.** Refusing in `ChangeScan` whenever the schema is newer than the token and has a vector is one line. But every new codebook would then end every feed, and a field that became a vector and then a keyword would still leave the gap.

**Test.** `ChangesIT.theFeedGoesOnPastNewFieldsUnlessOneRoundsStoredValues`.
