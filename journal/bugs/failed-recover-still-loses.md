# A `recover` that failed still destroyed writes

**Found by** the core tester, a model. `recover` failed because its second node died. The operator then brought back the nodes in `waiting_for`, as the manual says. They became
the claimant's standbys, and dropped an acknowledged write.

**Cause.** The forced claimant stayed a primary without a group for ever, and took any node as a child. Had it restarted, its record of the forced epoch would have made its log the best.

**Fix.** Nothing is committed in an epoch before its group is listed, so until then nothing need be given up.

- `Probation` polls the nodes while a forced primary has no group. It lets a node follow only after seeing its log, and steps down if one has a better log, or if it is alone for 30 s.
- The roster carries `forcedSince` from a forced claim until a group is listed. A node that is fenced under such a roster first drops its records of those epochs. The later claim's
  compare-and-set shows that they were never committed, and never can be.

`forcedIn` could not serve, since after one more failed claim it does not say whether the forced epoch was ever listed. An earlier release drops the new member, and a node learns a roster
only once, so rosters are equal without it. Otherwise a node in a mixed cluster could wait for ever for the record to equal its own copy.

**Tests.** Three scenarios in `ForcedRecoveryTest`, with the weakenings `FORCED_WITHOUT_PROBATION` and `KEEP_A_FAILED_RECOVERY`. The invariant `SyncedIsKept` credited a log of a later epoch with
every committed record, and so blamed the claimant for losing one that it never had. For a forced epoch it takes the node's committed record.

**Cost.** Not measured: a poll before the first standby may follow.

**Left.** A node of an earlier release that took the forced record before it died does not drop it.
