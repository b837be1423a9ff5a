# One lost answer ended the only take

**Found by** the tester of restores, a model, with a proxy before SeaweedFS.

**How it showed.** The store applied a renewal of the lock, and the answer was lost. `take` ended with "in use by another backup". A 409 ended it too.

**Cause.** The SDK's repeat had the old tag and got 412, and nothing in the lock said whose it was.

**Fix.** The lock names its holder. After a 412 the holder looks, and goes on with the new tag if the name is its own. A description is compared likewise. The SDK repeats a 409.

**Test.** `S3BackupTest.aPutWhoseAnswerIsLostCounts` and `aPutThatMetAnotherRequestIsRepeated`.

**Cost.** A `HEAD` after a 412.
