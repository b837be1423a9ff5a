# A far node keeps the role if it takes over before the distance is measured

**Fixed in 0.6.0,** as the last section says. It was a limit of [an earlier fix](primary-moves-to-far-zone.md), noted by the model that wrote it.

**How it shows.** Three near zones have a node each, and two nodes join from 70 ms away. The primary is killed as soon as one of those is a standby. With equal logs that one wins by its name.
It then finds the three near zones far, and keeps the role and a standby in its own zone. No write is lost, but every commit may then rest on that zone. A handover that names a near node moves the group.

**Cause.** "Far" is measured from the primary, and kept only in memory. A successor that inherits no list takes its own zone for home.

**Options,** of which none was built for 0.5.0.

| option | verdict |
| --- | --- |
| A successor that finds its predecessor's zone far counts as far itself | After a restart of all nodes, a near node that follows a far stand-in would send the role away for good. A named handover would be undone too. |
| No standby in a zone that has not been measured | Measuring needs two zones beside the primary, and answers. A group would wait for its standbys on a hint. |
| Keep the home zone in the coordinators' record | It would also mend the restart of all nodes. But it changes a record that 0.4.0 writes too, and needs rules for the first primary and for recoveries. That was too large for the end of 0.5.0. |

**Test.** `known-issues/run far-node-keeps-role`. It races the measurement, and says so if it loses.

## The fix

It is the first option, narrowed by the manual's own rule that home has three nodes. A successor counts as far if it inherited no list, finds its predecessor's zone far, and has fewer than three nodes near it while three or more are far.
It then names its own zones as the far ones, and hands back as any stand-in does. A named or forced leader never does so, nor one that has once seen three near nodes. The next primary inherits a list, so the role cannot go to and fro.

**Left.** A far zone of three nodes or more looks just like home, and keeps the role in this race. So does home's stand-in after a restart of all nodes.

**Test.** `ZonesTest.soDoesOneThatTookOverBeforeTheDistanceWasMeasured`, with a weakening.
