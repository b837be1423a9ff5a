# diverged-node-serves

**Found by** a model, working as a tester. The group of a cluster of five returned with old disks, and then the replica that had the lost writes. At each start it answered 200 for a moment, with listings that the cluster lacked.

**Cause.** A vouch names a token, and a node was fresh once it had reached that. With no write since the takeover the token is an old one, which a log that runs on to lost writes reaches too.
The node served until a parent declined its log.

**Fix.** A vouch counts only once the log has a record of the epoch in which the node heard it. Such a log is a prefix of that epoch's leader's.

| option | verdict |
| --- | --- |
| Take vouches only after a parent has accepted the log | Two nodes with the same lost writes accept each other. A node that was only cut off has been accepted long ago. |
| Have the vouch name its leader's epoch | It is exact, but a relay of 0.4.0 drops the field. |
| Use the epoch in which it is heard | Taken. No message changes. |

**Cost.** A node that has heard of a claim gains nothing from the old primary's last vouches. One that starts during a takeover serves only after it.

**Test.** `LastCopyTest.itServesNothingBeforeAParentHasJudgedItsLog`, with the weakening `VOUCH_COUNTS_FOR_ANY_LOG`. `SERVE_DIVERGED` now takes out both rules, since the new one covers its scenario too.
In the tester's script the replica now serves at none of three starts.
