# `secrets add` left a file that nothing read

**Found by** a model tester. Ten keys with scopes of 6,000 sellers took the file past 1 MiB. `add` exited with 0, and then `revoke` failed and no server started.

**Cause.** Only reading had the limit.

**Fix.** Writing refuses it too, before the draft replaces the file. A file that is already too long is mended by deleting a key's line.

**Test.** `SecretsFileTest.aChangeThatCouldNotBeReadBackIsRefused` failed before. **Cost.** None.
