# Two full disks in the group stopped all puts, beside three nodes with room

**Found by** the model tester of the core.

**How it showed.** With five nodes, something else filled the disks of both standbys, or of the primary and one standby. Every put got 503 for as long as it was watched, and `can_fail_over` was true.

**Cause.** The fix of `full-disk-stays-full` has the primary keep to its standbys' room. So a full standby never falls behind, and falling behind was the only reason to replace one.
A full primary hands over only to a pair with room, which it therefore never got.

**Fix.** Every child of the primary reports what its store could take. `ChildRooms` notes those in which the primary's own files and headroom would not fit. `StandbyChoice` prefers a child with room to
a standby that has lacked it for 10 s, before distance and zone, and calls nodes in from the tree until it has two. The handover then follows as before. The change of group is the usual one, so nothing about commits is new.

The first idea was to poll the nodes for `shortOfDisk`, which needs no new report. But the primary stops just before its standbys are short by their own measure. With equal disks every other node would
then have looked fitter than the standbys, and the group would have changed for ever. Judging all by the primary's one measure cannot do that.

**Tests.** `SmallDiskTest.nodesWithRoomTakeThePlacesOfTwoFullOnes` fails without the fix in both its cases, and has the roomy nodes two levels down. `whenAllAreFullTheGroupStaysAsItIs` guards against the churn.
Both forms of the tester's script hold.

**Cost.** Puts are refused for those 10 s, and for 20 s more if the primary is one of the two. While every node is full, each is called to the primary for 2 s about once a minute. A node of an earlier release reports nothing, and is taken to have room.
