# Checks that forgave what they once did not

**Found by** a model that read every change to a test between the two releases.

| check | what it forgave | state |
| --- | --- | --- |
| The history checker, on refusals | A refusal at any time, if any schema of the run refuses the value. A node that enforced a replaced schema passed. | **Fixed.** Only a schema that may have been in force while the try was in flight excuses it. `CheckerTest.refusals` plants one that is replaced and one that is yet to come. A batch with an `if` or an `add` that does not fit every schema is still not checked. |
| `PatchesTest.theIndexListsEverySnapshotsPatchesByValue` | A third of the steps, and no bound on catching up | **Fixed.** It has 30,000 steps and a small budget again, and counts the look-ups that are not ready. |
| The benchmark's `Sample` | Any lenient or empty answer with an unknown word, and a whole answer for one unwatched hit | **Fixed.** The oracle answers for each thing that may be true of the unwatched listings, and the answer must equal one of those. Unwatched hits are fetched at their snapshot and confirmed; only their totals, their facets and the start of a second page go unchecked, and a run fails if over 2% of its answers are such. All four cases of `SampledSearchTest` fail with the old check. A first test on the `market` workload met no such hit in 964 searches, so the cases are built by hand. |
| The race with Lucene | It runs under analysis 1 only. | **Fixed.** Lucene's side has no other, so `RaceTest` also compares analyses 2 and 3 with an oracle of the whole catalogue. It found nothing. |
| `AnalysisPropertiesTest.shortCutForPlainWordsChangesNothing` | A subset of the rules' words, from analysis 2 on | **Fixed.** It demands equality. That showed two joins which the short cut dropped, "H& M" and "3cm x4cm", and 1.5 million random texts showed no third. Analysis 3 has both. The words of analysis 2 are released, so just those two are excused there. |

Two further models read the tests that changed with log format 3. Of the six checks that they found eased, five were made as strict again at once: three of the text and of reads, `CellsTest` on a table that only looks like an export,
and the weakening of a failed recovery's truncation by itself. The sixth is strict too. The simulator's `ForcedRecovery` emptied any node that stood aside and was ever damaged, whatever the refusal said.
It follows each refusal's advice, and checks that a node to which it is sent has the best log, and that one called silent is a machine that is off. It allows one refusal for silence and one for a takeover, whose cause it does not check. It empties only the node that names a lost piece, once it has checked that no running peer has a sound copy.

The long runs that have not been repeated, and the waivers that the first release already had, are as they were.

**Cost.** `PatchesTest` takes a few seconds more.

## A third reading

Another model read the tests that changed up to `500719b2`, and found seven more that were eased: a refill in `FullDiskTest`, a weakening with a second edit, sampled answers that were dropped if their hits could not be fetched,
two proxy tests that vouched for every proxy, the refusals that `ForcedRecovery` accepts, a property's tries, and the bound on the heap's budgets. Each was tightened as it asked, except that `ForcedRecovery` does not check why a takeover was under way,
nor that a silent machine was registered.

A fourth model read those tightenings and all later changes. Six of the seven are as strict, and so is the checker's new count of restarts. These three were left:

| check | what it forgives | as strict |
| --- | --- | --- |
| `SmallHeapIT.batchesThatFitOnlyOneByOneEndNoNode` | One saved batch is enough, where it needed six. It was changed so as not to fail on a busy machine, and would pass the starvation that it should catch. Its text was changed too. | Six, with no limit on wall time; and the old text under analysis 2 |
| `CONFIRMATION_DATED_ON_ARRIVAL`, `REPEAT_UNDER_ONE_ID` | Each also takes out `Lapse`, so its scenario passes with the bug alone. | Single edits, and scenarios that get past `Lapse` |
| `ForcedRecovery` | One refusal that blames a takeover, unchecked; a silent machine that was never registered | Check both against the simulated world |

## The last three

- `SmallHeapIT` needs six saves again and has no limit on wall time, so starvation shows as a test that does not end. It took 29 s on a busy machine. The old text runs under analysis 2, beside the new one under 3. Neither found a fault in the product.
- Each of the two weakenings is one edit. Their scenarios let an earlier confirmation trickle in every 2 s, so the deposed primary never has the 3 s of silence after which `Lapse` doubts. Both pass on the product and fail under their edit.
- `ForcedRecovery` accepts no refusal that blames a takeover. A machine that is called silent must be off, and either have been registered when the command came or be one of a primary and a standby that are both off. That found [a bug](bug-recover-blames-old-claim.md).

## Four fixes whose tests had never been seen to fail

| fix | taken out | what then failed |
| --- | --- | --- |
| `Rescans` | Its count in `Effort` | All four cases of `EffortTest.tagsThatAreEachReadToTheEndOfALongText` |
| | Its guard in `LookUp`, where listings are analysed ahead | The new `manyPatchesWithSuchTagsInShortTexts` |
| The printed recipe for misfits | `--fields` printed for `--misfits`, as before | The new `FilesIT.thePrintedRecipeConvertsMisfitsAndWritesNothingElse`, which runs what is printed: a patch was undone |
| Trailing zeros in an exported price | The test of the exact scale | `ExportsTest.trailingZerosAreNoErrorOfAFloat` |
| "Starting empty" is an error | Logged as a warning, as before | The new `LostLogTest` |
