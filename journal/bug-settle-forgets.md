# `settle` called an applied write unapplied

**Found by** a model that tried other testers' leads on the programs of 0.4.0.

**How it showed.** Some 15 minutes after a sale under a caller's own key, the Java client's `settle` returned empty.

**Cause.** The client took a key of unknown age to be young.

**Fix.** It answers empty only if the key is known to be under ten minutes old when the answer has come: by the time in a client's key, by this client's own doubt about the write, or by the new `settle(key, firstTry)`. Otherwise it throws `OutcomeUnknownException`.

**Test.** `UnsettledWritesTest.aCallersKeyOfUnknownAgeIsNotCalledUnapplied`.

**Cost.** A program that settles its own key in another process must now give the time. Refusing all callers' keys would have been simpler, but would also have broken those that settle right after the exception.
