# `settle` called an applied write unapplied

**Found by** a model that tried other testers' leads on the programs of 0.4.0.

**How it showed.** Some 15 minutes after a sale under a caller's own key, the Java client's `settle` returned empty.

**Cause.** The client took a key of unknown age to be young.

**Fix.** It answers empty only if the key is known to be under ten minutes old when the answer has come: by the time in a client's key, or by the new `settle(key, firstTry)`. Otherwise it throws `OutcomeUnknownException`.

**Test.** `UnsettledWritesTest.aCallersKeyOfUnknownAgeIsNotCalledUnapplied`.

**Cost.** A program that settles its own keys must now give the time.

**What failed.** To spare those programs, the first fix dated a caller's key from this client's first doubt about it. A model that read the fix saw that this is only a lower bound: another process may have sent the key nine minutes before.
