# An idle store kept a file of journals that no snapshot needed

**Found by** the simulator in the full CI, with 2 of 16,320 seeds: `cluster --seed 1125` and `store --seed 3156`. It was new with [swapping](../journals-on-the-disk.md), and only wasted disk.

**Cause.** The scratch file with a file's journals lived as long as that file. A log file outlives its segments if a small part of another kind lies in it, and in an idle store it does so for good.

**Fix.** A store that keeps no old snapshot lets go of the swap of each file that the log has left, and in which the checkpoint has no segment. Every kept state is the checkpoint and later records, so none can need those journals. The memory stays marked as swapped out, so a reader that was overlooked would fail, and not read zeros.

| option, weighed on paper | why not |
| --- | --- |
| Allow such a file in `Leftovers` | The oracle was right. |
| Read the journals back | Dead bytes would take memory instead. |
| Let go as soon as no kept state has the file | After a truncation it could be the log's last file again, and be given segments. |

**What stays.** The log file in which the checkpoint falls keeps its swap until the log has left it.

**Test.** The two seeds, which CI runs.
