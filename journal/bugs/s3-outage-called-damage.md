# A store's outage was reported as damage

**Found by** a model, working as a tester. While SeaweedFS could not reach its volume server, `verify` called a sound backup damaged, and `take` would have advised deleting it.

**Cause.** A store answers 500 for a rotten object, so a 500 was taken for damage. It answers the same while it is down.

**Fix.** Nobody outside can tell the two apart, so the verdict says what was seen: the store fails to send the object, and may be down. `take` still copies such an object again.
Failing outright lost, since one rotten object would then end every later backup.

**Test.** `S3BackupTest.whatTheStoreFailsToSendIsNotCalledDamaged`. It needs a method of the fix, so only the script was seen to fail before. The script holds. **Cost.** None.
