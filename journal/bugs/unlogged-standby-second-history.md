# unlogged-standby-second-history

**Found by** a model, working as a tester, from a limit in [the rule for lost records](../lost-record-evidence.md).

**How it showed.** A group lost power while its request to list one more standby was on its way. `recover` went on through that standby, and the record was later lost. The old nodes then went on by themselves, without the writes since.

**Cause.** A whole group may write a lost record again, because its primary knows of every change of standbys. But the primary logged a change only after the coordinators had taken it.

**Fix.** The primary syncs the revision that it proposes into `identity` before it sends the request, and reports it. If that is past the newest roster that anyone knows, the record is not written again. The nodes wait for a node that knows more, or for `--new-cluster`.

| option | verdict |
| --- | --- |
| `recover` counts a standby only once its log lists it | Not enough. Two new standbys can replace both old ones, and then take over with no operator. |
| Log the proposal as a record | It needs room, and a full disk is one reason to change the group. |
| Keep the proposed names, and wait for them | They may answer and know nothing, though the new group has committed. |
| One number in `identity` | Taken. The others were only reasoned. |

**Test.** `LostRecordTest.aGroupThatLostPowerAsItListedAStandbyDoesNotGoOnWithoutIt`, which fails under `PROPOSAL_IS_NOT_NOTED` and `PROPOSAL_IS_NOT_HEEDED`. In the tester's script the old group now waits.
The random runs required a whole group to write its record again. They now excuse one whose primary has proposed the very next revision.

**Cost.** Each change of standbys takes two more syncs, off the loop. A primary that dies after them and before the request, together with the record, needs a new cluster though nothing had changed. A primary of 0.4.0 notes nothing.
