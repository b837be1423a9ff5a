# A cursor went on after its scores had changed

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** After a re-index had turned the headline keyword `brand` into text, a `newest` cursor repeated one hit and skipped another.

**Cause.** Only text counts as a title, but a cursor's hash left out the types of the searched fields.

**Fix.** Under `relevance` the hash has them. It also has the types of the fields that boosts and candidates look at, which had the same gap. Such a cursor gets 400.

**Test.** `ScoredCursorsTest`.

**Cost.** A scored `newest` cursor with words is also refused once across the upgrade from 0.4.0, which changes scores too.
