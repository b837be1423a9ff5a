# Another body under the same key got an abandoned write by filter applied

**Found by** the core tester, a model, as a lead from reading `BulkWriter.confirm`. A simulator scenario then showed it.

**How it showed.** A client left while its `patch_where` was being indexed ahead, and sent a different batch under the same key. The abandoned one was applied to 1,001 listings.

**Cause.** The latest try under a key speaks for the earlier ones when the primary asks whether anyone still waits. Only the key was compared.

**Fix.** Tries are the same only if the body's digest is too. The abandoned batch is dropped, and the new one takes the key.

**Test.** `LateBulkTest.anotherBodyUnderItsKeyDoesNotKeepATryWhoseClientHasLeft`. Not run on real processes.

**Cost.** None.
