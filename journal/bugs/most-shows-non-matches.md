# `most` with `distinct` showed listings that do not match

**Found by** a tester of fixes, a model. No release has it.

**How it showed.** On a cluster that came straight from 0.1.0, `red kettle` with `"match": "most"` and `"distinct": "brand"` gave 3 kettles and 9 sofas, beside `fallback: false`.

**Cause.** Such a cluster [gives up words by the matches within the filters](mixed-releases-differ.md). A page is sometimes found in parts, each planned as a query with one more filter. `distinct` excludes the values that it has shown.
Too few matches passed that filter, so the part gave up words which the request had not.

**Fix.** A part asks the request's own matches how far words are given up (`MatchTiers.part`). That covers ties of a sort and pins too, which are planned in the same way. A facet that drops its own filter is no part, and decides for itself as before.

**Test.** `MostInPartsTest` pages such a catalogue against the oracle. Its two cases with `distinct` failed before. The four with sorts and pins passed before too.

**Why it was missed.** Random catalogues were run with the older rule once, and they did not show it. `SkewedPagesTest`, which is built to make `distinct` exclude, has no `most` and only the newer rule.

**Cost.** None is known.
