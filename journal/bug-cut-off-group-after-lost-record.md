# After a lost record, `recover` passed a group that worked behind a cut

**Found by** a tester of fixes, a model, in [the guard for a group that is cut off](bug-cut-off-group-looks-stopped.md).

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

**Left.** A group of nodes that no answering log names cannot be seen, if all the named ones have stopped. Logs of format 2 or earlier name only the group. Nothing on the answering side differs from a run without those nodes.
