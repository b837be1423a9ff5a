# New synonyms moved listings across a cursor

**Found by** a tester of the fixes, a model. `7a438ea` has it too.

**How it showed.** Twenty unchanged listings were paged by `best_match` with `newest`. A rule that was added between two pages skipped five, and its removal repeated ten.

**Cause.** Synonyms decide a listing's tier, and the tier is part of the cursor's place. Under `distinct` they also decide which listing stands for a group, whatever the sort.

**Fix.** A page's cursor carries the synonyms that its search used, with a hash of the rules. Where the rules differ, the search goes on by those in the cursor (`KeptSynonyms`, `QuerySynonyms`).
Two kinds of cursor carry none: one with over 1,500 bytes of them, and one from before the log format rose to 3. After a change of the rules these get 400 if the order depends on the words, and go on otherwise.

**What failed.** Cursors were first tied to the rules, whatever the order. That refused cursors which the manual allows, and `FaultsIT` failed. It was undone on the wrong guess that synonyms change only which listings match.
Refusing only under `best_match` was given up on paper: `FaultsIT` pages by that order across changes too, and a shopper would lose a page to each change.
The cursor's own snapshot cannot supply the old rules, since a `newest` cursor outlives it.

**Tests.** Seven cases of `CursorsTest` failed before. The oracle answers a later page by the rules of the first, and still allows no refusal. The tester's script holds.

**Cost.** A page's cursor is 13 characters longer, and longer still by its synonyms, up to 2,000. Speed was not measured.

**Left.** Synonyms that apply despite a typo are kept only if the search had come to guessing. If it first does so after the rules have changed, it guesses without them.
