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
- `ForcedRecovery` accepts no refusal that blames a takeover. A machine that is called silent must be off, and either have been registered when the command came or be one of a primary and a standby that are both off. That found [a bug](recover-blames-old-claim.md).

## Four fixes whose tests had never been seen to fail

| fix | taken out | what then failed |
| --- | --- | --- |
| `Rescans` | Its count in `Effort` | All four cases of `EffortTest.tagsThatAreEachReadToTheEndOfALongText` |
| | Its guard in `LookUp`, where listings are analysed ahead | The new `manyPatchesWithSuchTagsInShortTexts` |
| The printed recipe for misfits | `--fields` printed for `--misfits`, as before | The new `FilesIT.thePrintedRecipeConvertsMisfitsAndWritesNothingElse`, which runs what is printed: a patch was undone |
| Trailing zeros in an exported price | The test of the exact scale | `ExportsTest.trailingZerosAreNoErrorOfAFloat` |
| "Starting empty" is an error | Logged as a warning, as before | The new `LostLogTest` |

## A fifth reading

One model read the changes to tests from `700c94b4` on, and another, which wrote none of them, mended these. None of the stricter checks found a new fault in the product.

| check | what it forgave | now |
| --- | --- | --- |
| `SmallHeapIT`, six saves | A starved save hung the test. | The three minutes that it first had |
| `ExpiringDataTest`, a freed disk | Half of the disk might stay taken, where it had been a quarter. | A quarter, for deletes with a version. Plain deletes may leave just the values that they hold, and an eighth. |
| The rolling upgrade's cursors | The product said which cursors need not pass between releases, and could have named all. | At least 20 with words go to any node, and at most a third stay. Two runs kept 6 of 87 and 10 of 69. |
| `ShippedProxiesIT`, abandoned writes | Writes that nginx refused, or passed on after a second | The first ones must get 200, nginx must have hung up, and all 200 listings must have the newest price. It fails with kept connections. |
| `SyncsTest` | A thread that was blocked on anything; it could also wait for ever. | It must wait for the failing sync, within a minute. It fails without the lock. |
| `FullDiskTest`, patches | Refusing every patch and put | Those that fit must be taken, and no refused put may appear. Three cases fail if larger patches are refused. |
| `FilesIT`, held numbers and odd names | An export that lacked all but one of them | Each must be in it. It fails without its fix. |
| Recoveries with `--give-up` | Names that were not needed | Each is first refused for exactly those nodes. The product had come to need them, so giving them was right. |
| `allowASecondHistory` | It ended every invariant for the rest of the scenario. | Those of one history rest until the second is wiped, and check the recovery. |
| `QuotaTest`, the wait before a restart | It hid 7 failures among 36 restarts, all of the known `restart-before-quota-takeover`. | The 36 also run with no wait. The quota is raised only in the 12 in which both standbys lack a record, and no acknowledged listing may be lost. **The issue stays open,** so those 12 are not as strict as they were. |

Three later changes were checked and left. The [simulated seller](impatient-simulated-seller.md) asked for a write that must be refused, and its new patience is one that any seed can draw.
The three tests of the bounds on held values fail without their fix. The [two weakenings of pins](killed-node-loses-use.md) keep their edits and symptoms, and their old scenarios still run.

**The manual.** It lacked two kinds of `q` whose cursors do not pass between releases. Four sentences excuse a behaviour that has no known issue, and were left: a write that arrives after its thread was interrupted,
formats that rise without a stopped node of 0.1.0, an earlier release's node that writes a lost record again, and the types of key that a certificate may have.
