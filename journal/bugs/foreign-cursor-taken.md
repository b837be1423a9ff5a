# Cursors were taken by other requests

**Found by** the search tester and the answers tester, both models.

**How it showed.** A cursor of `tv stand` was taken by `stand tv`, which has other synonyms, and one of `linen shorts` by `short linen` under `relevance`. A `newest` cursor was taken after a
re-index had changed which fields are headline, and gave 12 of 20 listings. A cursor among an export's deletes was taken by any export, which then ended as whole with no listing.
During an upgrade, a cursor of 0.1.0 for `most` with a filter got an empty page.

**Cause.** The fingerprint in a cursor hashed the words as a set, and nothing of the schema or the synonyms. The place of a delete had no fingerprint.

**Fix.** Version 2 of the cursor has a further hash, checked in one place for every kind of place. It covers the text of `q` as typed, the analysis, the searched fields with their flags and
languages, the types of the rank, sort and `distinct` fields, and `misfits`. Listing the cases in which word order matters was tried on paper and given up:
it also matters to joined neighbours, which count only when nothing else matches.

Earlier releases cannot read version 2, so it is issued only once the cluster's log format is 3. Version 1 is still taken, so that an export outlasts the upgrade, but not across a change of
the schema. Where releases may answer differently, the old fingerprint is altered, so that each refuses the other's cursor: `relevance` with words, since
[long headlines](long-title-stalls-searches.md) score otherwise, and `most` with a filter under analysis 1.

**Tests.** Six cases of `CursorsTest` got 200 before. It also compares a version 1 cursor with the one that `7a438ea` gives. Its case among deletes was written with the fix, and the
answers tester's script showed that one. `SearcherTest` has the fingerprints of `7a438ea`. The three scripts hold, and 0.1.0's cursor gets 400.

**Cost.** A cursor is 11 characters longer. `q` in another case or spacing is another query.
While a cluster has two releases, a page by relevance may be refused.

**A wrong turn.** The hash first had the synonyms that apply too. `FaultsIT` changes those under load, and failed: a `newest` cursor is promised to go on. Leaving them out altogether
[was wrong too](synonyms-spoil-newest-cursor.md).

**Left.** Until the formats rise, cursors are version 1, and so tied to their requests no more closely than before.
