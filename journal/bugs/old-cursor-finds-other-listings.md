# A cursor of the second release went on among other listings

**Found by** an earlier tester, a model, who saw it for `Wi-F` with `prefix` and left no script.

**How it showed.** `7a438ea` found 44 listings, and this release went on from its cursor among 78. Those of the others that came before the cursor were on no page.
To find the whole kind, 12,000 random searches were sent to `7a438ea`, and their cursors to this release on the same directories. Of 9,620 cursors, 243 went on to other pages.

**Cause.** Several fixes of text hold under analysis 2, and an earlier release's cursor hashes only the query's words and other spellings. It has nothing of completions, of
other languages' stop words, of which texts may be ids, or of synonyms. The last made most of the cases.

**Fix.** `Query.mayDifferInSecondRelease` names those. Such a query gets a cursor of version 2 at once, which earlier releases refuse, and refuses one of version 1.
The old rule for synonyms is gone from the code, so any query counts that meets a rule when its words are run together, or with a typo if `typos` is on.

Refusing every cursor with words was given up on paper: every shopper's second page could fail throughout an upgrade.

**Tests.** `CursorsTest.itPassesToAndFromTheSecondReleaseOnlyIfThatFindsTheSame`. In the random run all 342 searches that differ are refused, and 7,053 cursors go on exactly.
The rolling upgrade from `7a438ea` asks the same node for the second page of such a query, since its checker allows no refusal.

**Cost.** 1,687 more of those cursors were refused though their searches agree. The run's few words were chosen to meet the rules. During an upgrade, a search with `typos` tries each word against the rules.

## Refused with no need

The operator tester, a model, found that cursors for `t-shirt`, `Wi-Fi` and `30x40cm` passed in neither direction, which the manual did not say.
`7a438ea` hashes `tshirt` twice, as a listed compound and as a join, and this release had dropped the repeat. It keeps it now, and `SearcherTest.aListedCompoundWithAHyphenHasTheSecondReleasesFingerprint` failed before.
`30x40cm` has new spellings and so finds other listings. Its refusal is right, and the manual names it.
