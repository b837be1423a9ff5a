# A compound is not cut after a rare cluster of letters

**Open.** It is what the model that fixed [`compound-not-cut`](bug-compound-not-cut.md) measured to be left: "Dirndl" as a first part, "Urnen" as a last, and some abbreviations and French words.

**Cause.** A word is cut only where a German syllable may end, and `rndl` is not among those endings. No further fix has been tried. `known-issues/run rare-compound-not-cut` shows it.
