# After a lost record, `recover` passed a group that worked behind a cut

**Fixed for nodes that a log names. Open for others, as `unnamed-group-is-passed`.**

**Found by** a tester of fixes, a model, in [the guard for a group that is cut off](cut-off-group-looks-stopped.md).

**How it showed.** The primary was killed and a standby took over. The new group was cut off, and the coordinators lost their data. The old primary came back beside an empty node, and `recover` succeeded with no `--give-up`.
Both sides acknowledged writes, and those of the group were gone when the cut ended.

**Cause.** The guard looked for the listed primary and a listed standby. Without the record, the list is only what the answering nodes remember, and that named a primary which was itself answering.

**Fix.** While the record is lost, a node counts as stopped only if its address refuses connections (`Absentees`). Any other must answer or be named, in two cases:

- Its machine does not answer. The tester proposed to refuse at two such nodes. One is enough, since its standby may have joined after every log that can be read.
- A log names it, and its address went with the record. Replicas that had since become the group were not even asked.

A recovery whose roll call began before its node knew of the loss now fails, and can be repeated. That was found by reading, and has no test.

**Tests.** The three scenarios of `UnseenGroupTest` failed before, and each case above has a weakening. The tester's script holds. Two older scenarios recovered past dead replicas of unknown address, which look just like the third.
They now name those, and assert what they did.

**Cost.** After a lost record, the operator must name each node that is off, and each stopped one outside the remembered group. The refusal gives the option, after the roll call's 20 s.

## What is left cannot be fixed

A group of nodes that no answering log names cannot be seen, if all the named ones have stopped. Logs of format 2 or earlier name only the group, so there any replica may be such a node.

**How it shows.** A model wrote `known-issues/recovery/unnamed_group_is_passed.py` for it. While h3 is down, h4 and h5 join and replace h1 and h2. The two are cut off, and the coordinator loses its data.
h3 comes back beside an empty node and waits for h1 and h2, whose addresses refuse connections. `recover` succeeds with no `--give-up`. The far group then acknowledges a write, which is gone when the cut ends.
That happened in each of three runs. In the control h3 stops after the two have joined: `recover` is refused with their names, and the write is kept.

| run | what happens | what is promised |
| --- | --- | --- |
| A | The coordinators and h3 are down. | h4 and h5 go on taking writes. |
| B | h4 and h5 never existed. h1 and h2 are gone for good, and so is the record. | `recover` goes on from h3's log. |
| C | The script. | |

h4 and h5 see the same in C as in A. h3 has the same disk, the same empty coordinators and the same messages in C as in B. So both sides go on in C, unless one promise goes. Three ways out were weighed, and none was built:

- **Asking for the names of h1 and h2 too.** They really are stopped, so the operator gives them, and the same writes are lost.
- **Letting a node join only once every listed node has logged its name.** h3 would then know of h4 and h5. But a dead node would block its own replacement until it was removed, and a removed node can come back with its old log all the same.
- **A lease from the coordinators** gives up A, [as for any group behind a cut](cut-off-group-looks-stopped.md#what-is-left-cannot-be-fixed).
