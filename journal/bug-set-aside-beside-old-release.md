# In mid-upgrade, a damaged node that has set its log aside stalls the takeover

**Open.** Found by a model tester of the fix that keeps last copies, in two runs of two. It is new with that fix, and loses no write.

**How it shows.** Of two nodes, one runs 0.4.0. Both restart, and the upgraded one has damage that no peer can repair. There is no primary until `recover` is sent to the old node. With both on either release the cluster serves.

**Cause, by reading.** 0.4.0 does not know the report of an unusable log, so it waits for that node. The node itself finds enough evidence by the new rule, and so neither falls back nor can claim.

**Why the fix stays.** The old bug deleted the last copy of a write. No attempt has been made yet. `known-issues/run set-aside-beside-old-release` shows it.
