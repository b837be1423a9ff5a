# With a long `writeTimeout`, `repeat()` sent nothing

**Found by** the second clients tester, a model. With the greatest timeout, five minutes, `repeat()` threw at once on a healed cluster, so the outcome could never be learnt.

**Cause.** A repeat wanted a whole timeout left of its key's ten minutes.

**Fix.** It gets the time that is left, less 15 s, and tells the node of that deadline.

**Test.** `WritesTest.aRepeatGetsTheTimeThatItsKeyHasLeft`.

**Cost.** None.
