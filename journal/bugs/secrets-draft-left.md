# A killed `secrets add` blocked the next with no remedy

**Found by** a model tester of the operator's tools, as a lead from reading.

**Cause.** A change writes `FILE.new`, whose existence also keeps a second change out. A killed one leaves it, and every later change failed with only that name. The draft has mode 600.

**Fix.** The message gives the cause and says to remove the draft. Taking it over under a lock was considered: between opening and locking, another change may have renamed it to the live file, which would then be emptied.

**Test.** `SecretsFileTest.theDraftOfAChangeThatWasKilledIsNamedWithItsRemedy` failed before. There is no cost.
