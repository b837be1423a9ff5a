# A batch was told to wait for room while its deletes aged

**Found by** a model tester of the fixes, in 3 runs of 3. A batch of 30 MB had a late put of a deleted listing, and the disks had 20 MB free. It got `unavailable` until they were enlarged, after `--keep-deletes`. The listing came back, and an early patch was lost.

**Cause.** Served time stopped only while the disk was short. A batch also gets `unavailable` on one that is not: when its record does not fit, when there is no room to index it ahead, and when that file fits no standby.
A disk that is short and not short by turns also let time pass between the tries of a batch that it always refused.

**Fix.** A serving primary's `unavailable` stops served time until 11 minutes have passed without another (`AwaitedRepeats`). It is done in `Answers.refuse`, which all those places go through. No answer changes.
Keys age meanwhile as on a short disk. One moment of served time can now have any number of deletes, so a commit sweeps at most 65,536 of one.

| passed over | why |
| --- | --- |
| Make the refusal final | Room that a merge has reserved comes back. A feed would be told to drop lines that would have been taken a second later, and the Java client's `Writer` does drop them. |
| End the pause when the batch is taken | The feed behind it has a backlog, with late puts of its own. |
| Pause until the batch would fit | A client that has given up would stop expiry for good. |
| Pause only if the disk is not short at the refusal | The files of a batch that is indexed ahead can make the disk short just then, at every try. |

**A failed try.** At first a refused batch of deletes on a short disk began a pause too. `aLowerLimitAndOneBatchFreeADiskOfRememberedDeletes` failed: the deletes that got in between refusals all had the present time, and no lower limit freed them. Such a batch revives nothing, so it is left out.

**Tests.** In `WaitingForRoomTest`, both forms of `aBatchThatLacksRoomOnADiskThatIsNotShortFindsItsDeletes` and `aBatchThatFindsTheDiskShortAtEveryTryFindsItsDeletes` failed before. The tester's script holds, also with `--where`.
A disk that a feed of puts and deletes had filled was still freed by a lower `--keep-deletes`.

**Cost.** Deletes are kept 11 minutes longer for each spell of refusals. While one client keeps repeating a batch that cannot fit, none expires, and a lower limit does not free those that come meanwhile. They can then [fill the disk](full-disk-stops-expiry.md).

**One refusal can be enough.** A model tester of this fix sent one such batch and gave it up. With `--keep-deletes 2s` and disks of 32 MiB, a steady feed of deletes filled them within the pause, and only more space helped. The build before kept up.
It takes a disk that cannot hold 11 minutes of deletes, so a limit of about that or less. Ending the pause after `--keep-deletes` would mend it, and would revive a listing for a client that waits longer between tries. A revived listing is worse than refused puts, so the fix stays,
and this is a second test of `full-disk-stops-expiry`. By that tester's reading, a node that restarts also counts no paused time towards `--max-pin-age`.

**What still counts.** A client's own wait of more than 11 minutes between two tries does, and so does the time from a takeover to its next try. `overloaded` begins no pause: it ends by itself, and a busy cluster would otherwise never forget a delete.
