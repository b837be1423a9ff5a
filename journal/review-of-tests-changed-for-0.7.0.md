# Review of the tests that were changed for 0.7.0

The reviewer was a model that wrote none of these changes. It only read the differences from `edd1c13b` to `72403f91`, and ran nothing.

It saw no test bent to hide a failure. Some checks were lost.

## The Java client

Commit `06c72f64` removed 31 tests. Each has a shared case or a remaining test, but these assert less:

| removed test | what is lost |
| --- | --- |
| `UnsettledWritesTest.aKeyThatMayHaveBeenForgottenIsNotCalledUnapplied`, `theCallerMayGiveAKeysAge` | `settle` must say "unknown" of a key over ten minutes old. The shared case always answers with `keys_kept_ms` of five minutes, so the client's own limit is untested. This loss matters most. |
| `UnsettledWritesTest.aCallersKeyOfUnknownAgeIsNotCalledUnapplied` | The case of a key under which this client had written successfully. |
| `ExportStreamTest.itGoesOnAfterARetryableErrorAndThrowsAFinalOne` | A resumed export had to send `at` 5, its snapshot. Any `at` now passes. |
| `ReadsTest.aRefusedCursorCostsTheTokenOnlyIfThatIsRefusedToo` | The refused cursor in a list of searches. |
| `BalancerTest.connectingOutlastsTwoNodesThatFail` | The client had to learn every node. It had 15 s, and now has 90 s. |
| `LinksTest.aBalancerIsAskedAgainWhileATryHangsBehindIt` | The hang hit a new client's first search, with unusable listed names. Now a search succeeds first, and the listed addresses are silent. |
| `WritesTest.everyTryHasTheSameKeyAndBody` | The count of four tries, and the body's last newline. |
| `ReadsTest.connectingFailsAtOnceWhenNoNodeListens` | The message `HOST:PORT` for a URL. |

Most shared cases allow 90 s, where the defaults are 15 s and 60 s. `ClientWritesIT.assertSent` ignores requests marked as retries, which the old helper counted.

## Changed expectations

These follow changes that the docs state:

- **Clients.** A failed write under a caller's key is now "unknown".
- **Followers.** `MovedRegionTest` dropped an assertion, since clusters now ask each other every second. `Disaster` and `second_follower_forks.py` give the heir up. Four `SecondFollowerTest` scenarios drop `Account` messages but keep their assertions. New ones cover the refusal.
- **Words.** 66 cases of `GuessesTest` became `RESPELT`. Searches are held as before, and writes must spare them. `PhrasePropertiesTest` still demands equality, with an independent reference. `WordsByFieldTest` checks more.
- **Versions.** `DeletedFiltersTest`'s case `p,q,4` now follows the order of versions. `LatePatchesTest` is stricter. The four exceptions that `OrderOfVersionsTest` allows are documented.
- **Searches.** The oracle's rules, suggestions, explanations, absent ranks, groups, vectors and stop words changed with their pages.

The benchmark's `Sample` checks more answers in full. The changes for memory and for analysis 7 alter no expectation.

The docs do not state these:

- `KeptOutPutsTest.itLastsAsLongAsItsFilter` now expects a refusal of a patch whose held put's filter is below the floor. The listing stays absent, as before. But `docs/versions.md` says that a patch applies while its listing's version is known.
- `DeletedFiltersTest` and `ExportsTest` no longer expect a `restore_filter` of another type to be refused. A new test covers its acceptance.
- Under `distinct`, the oracle's `Composing` lets only a group's leader move up from far down. The docs speak of 10,000 variants instead.

The oracle calls the product's `TypedWords` and `Tokens.withSymbols`, so it cannot find their faults. `TypedWordsTest` checks the first independently.

## Other changes

- `MixedReleasesTest.aBuilderRefusesItToo` runs on the formats of 0.5.0. Writes by words now also wait under those of 0.6.0, where this test does not try the builder's refusal. The primary's is tested.
- No weakening was removed. `NAMES_WITHOUT_EPOCH` and `TIMELINES_SHARE_NAMES` are now caught by the product's guard, not by their tests' assertions.
- The simulator's `Ledger` accepts any refusal of an outranked history's token, but only in the new chains.
- No other seed, limit or timeout was seen to be relaxed.

## Not reviewed

- The oracle's `Past`, `PastKeeper`, `RememberedFilters` and `Stamps`.
- The Python and JavaScript puppets, the recorded predictions of models, and most tests that were only added.
- Whether each rewritten weakening removes the same guard as before.
- The reported failure of `SmallDiskTest` on one seed in 16.
- A record of each client under faults, behind both proxies.

## What was done about it

The shared suite now tests a key's ten minutes and a resumed export's snapshot, in all three clients, and `docs/versions.md` names the refused patch. The other checks have not been restored.
