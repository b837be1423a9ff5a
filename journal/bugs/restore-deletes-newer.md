# Importing a remembered delete of version 0 deleted a newer listing

**Found by** the second clients tester, a model. A listing was put at version 0, patched at 1, deleted and exported. It was relisted at 10, and importing the file deleted it.

**Cause.** Only a listing that exists took patches, so `Operation.restore` put it just before the delete's version. There is none before 0, so there the delete went without a version, and always applied.

**Fix.** It came with [keeping early patches](early-patch-dropped.md): a restore sends the delete with its version, and then the patches.

**Test.** `OddValuesTest.everyStepOfARestoredDeleteHasAVersion`, which was written after the fix and never seen to fail. The tester's script failed before, and holds.

**Cost.** None of its own.
