# New synonyms move listings across a cursor

**Open.** `7a438ea` has it too.

**Found by** a tester of the fixes, a model.

**How it showed.** Twenty unchanged listings were paged by `best_match` with `newest`. A rule that was added between two pages skipped five, and its removal repeated ten.

**Cause.** Synonyms decide a listing's tier, and the tier is part of the cursor's place.

**What failed.** Cursors were first tied to the synonyms that apply, whatever the order. That refused cursors which the manual allows, and `FaultsIT` failed. It was undone on the wrong guess that synonyms change only which listings match.

**Left to try.** Tie the cursor to them only when the order depends on the words.
