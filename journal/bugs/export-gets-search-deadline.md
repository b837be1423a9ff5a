# With partitions, an export got a search's deadline

**Found** by a model that tested 0.4.0. An export with `typos` and a slow filter ended after 20 s with `overloaded`.

**Cause.** The ask that decides what its words match travels as a heavy search, and ran as one. `ExportRetries` also counted its patience from the first ask, so a long scan used it up.

**Fix.** A partition knows that ask by its body, and runs it with the exports' shares. A new kind of ask would not have been read by 0.4.0. Patience counts from the first refusal.

**Test.** `GatheredExportTest.decidingWhatItsWordsMatchHasNoDeadline`. No cost is known.
