# The standbys' log files filled their disks, and nothing committed

**Found by** the model tester of the core.

**How it showed.** Three equal disks filled with plain puts, after one node had been restarted twice and made primary. No put was refused beforehand. Then puts got 504, and deletes no answer.

**Cause.** A small part lies in the log, and keeps its whole log file on the disk. Each node ends its files at records of its own, so one row of versions kept 4 KiB on the primary and 32 MiB on each standby.
The primary took its own files from a standby's capacity, and so did not see that. Only its merges move small parts out of the log, and once the standbys could not append, none could commit.

**Fix.** A child also reports what its log files take, and the primary takes any excess over its own from the child's capacity (`Capacity`). So it stops in time, and moves the small parts out of its old log files, which frees the standbys' too.
When a shortage of the standbys begins it also leaves its present file, whose parts may lie at the end of a large one there.

With that the tester's script held, but the standbys still kept their two files. The primary had been given those parts with an image, as files of their own, and saw nothing to move.
It goes by where the log put a part, not by where it lies on this node.

Holding the primary to a standby's free space was rejected on paper. That figure is too high by the merges that are still to be copied, and too low whenever the primary has swept a merge's inputs first.

**A second fault** came to light through the changed timing, in `deletesThatFreeNothingLeaveTheRoomThatOthersNeed`. On a short disk two merges together took all but a quarter of the margin. A checkpoint then spent the ballast,
and a delete was refused. A merge takes the margin only if no other room is about to come back.

**Wrong guess.** Having every node leave its log files a margin before it is short changed many runs, and was not needed.

**Tests.** `SmallDiskTest.soDoesOneWhoseStandbysKeepLogFilesThatThePrimaryDoesNot` failed before, with a primary that was restarted and with one that was copied. The tester's script holds.
`FullDiskTest.aQuotaIsLearntWhenItIsMetAndForgottenWhenItIsRaised` was changed. It took the first estimate of a quota to be exact, but here that was 22 KiB low, and the probe rightly found the rest. It asserts at every tick that the first probe keeps the quota to within 32 KiB, fills that, and then asserts what it did before.
A first rewrite of it only filled again, which a model reviewer found too weak. This one fails if the probe leaves out the error of the estimate.

**Cost.** One more member in a report, which earlier releases ignore and do not send. Within a log file or two of a full disk, puts may be refused for a moment while a standby has yet to delete such a file. Speed was not measured.

**Left.** Files that a backup holds on a standby are not counted. A commit needs only one standby, and they go with the backup.
