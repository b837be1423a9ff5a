# A union and its own filter shared an array

**Found by** the search tester, a model, by reading. Its random runs against an oracle had met nothing.

**How it showed.** `sofa l` with `prefix`, where sofa has a synonym and is commoner among popular listings, lost hits, miscounted or got 500. Later searches on
that thread returned listings that did not match. It took a second large segment, and no fault.

**Cause.** `UnionPostings.read` decoded each list into `UnionScratch.members` and gave that to the `DocWindow`. A window that was nearly full first ran its filter.
That filter was the other word's union, whose lists are put off in every segment but the largest, and finding them decoded into `members` too. The window then
took postings for docs. Those past its end were not drained, and stayed for the thread's next search.

**Fix.** The array belongs to the window, which a read takes out of the scratch and gives back, so nothing that the filter does can reach it. The window refuses
a doc outside its range, so such a mistake would fail one search. A search that fails [takes its scratch with it](hits-left-behind.md).
The other shared arrays of `DocBatch` and `UnionScratch` were read for the same mistake, and none is in use across a filter that also uses it.

**Tests.** `IsolationTest.aWordThatCrowdsAmongPopularListingsMeetsAStartThatWasPutOff` counted 4,849 of 4,857 before. `RankedWordsTest` is a new differential
test with two large segments whose words go with rank. On the old code, with only the histogram mended, it got a wrong first page. The tester's script
gives 0 of 26 and 0 of 104 wrong.

**Cost.** 32 KiB more for each thread, and a bounds check for each doc of a union. Not measured.

**A wrong turn.** The unit test first failed for a false reason: its brand was `b`, brands are searched, and so every listing had a word that starts with b.
