# damaged-node-drops-last-copy

**Found by** a model, working as a tester, from reading the code. Of two nodes, the stopped primary had a bad byte in its checkpoint, and the running standby one in a listing
that its scrub had not come to. The primary deleted its log, with the only sound copy of that listing. Ten seconds later the standby found its own damage, and the cluster was down for good.

**Cause.** A node that reported no trouble was taken to be sound, and the log was deleted before a byte of the copy had arrived. No question to a peer can close that gap, since its disk can rot after it has answered.

**The options.**

| option | verdict |
| --- | --- |
| Have the peers verify all their files first | Ten minutes for 10 GB at the scrub's pace, and the answer is stale at once. |
| Stay damaged, fetch an image beside the old files, and switch in one step | The cleanest on paper. But a damaged store sweeps no files and measures no room, and the choice of a parent and the pins would have been written a second time. |
| Keep the old log as the store's fallback while the node copies as any replica does | Taken. A forced recovery already kept one, with a marker that survives a crash. |

**Fix.** `LogFallback.replaceLog` sets the log aside. It is deleted when the new log is synced, goes as far, and contains what the old one knew to be committed. Every byte of the new one was verified as it came.

- Each second the node asks again whether the others can do without it. If not, it goes back to the old log, and peers can fetch pieces of that. So it does after a restart.
- Until the old log is gone it calls nothing durable, because a restart would drop it.
- A store whose checkpoint is damaged did not know where its small parts lay, and so could not give a peer one. It now finds them in the sound records.

**The same mistake elsewhere.** We read every caller of `reset`, `truncateAfter`, `switchToEmpty` and the sweep.

| place | finding |
| --- | --- |
| A node that returns after a forced recovery | It deleted its whole log first, the shared part too. It now sets it aside. |
| A damaged node that copies for a forced recovery | It deleted its log when the recovery had listed another standby. We had read that as sound, and the new invariant found it in one seed of 1,500. |
| A copy that is installed over a damaged file which the node already held | The store started empty, and deleted the checkpoint that it had just copied. It is now damaged, and fetches that file. |
| A tail that the parent lacks | See [old-disks-lose-write](old-disks-lose-write.md). |
| A node that is too far behind; a failed recovery's opening records; doing without old snapshots | Sound: the first switches only when the copy is whole, and the others drop no write. |

**Tests.** `LastCopyScenario` runs with one partition, in the primary's group and in a partition's. It stalls the standby's scrub, so it has none of the script's race.
`twoNodesWithDamageInDifferentFilesRepairEachOther` fails under `LOG_DELETED_BEFORE_THE_COPY`, which is the old behaviour, and under `LOG_STAYS_ASIDE`.
The random runs have the fault `DAMAGE_ON_TWO` and the invariant `LogOutlastsItsCopying`.

**Cost.** The node needs room for its old files beside those that it lacks. Large files that both logs name are shared. Without the room it logs that, and waits for space or for its directory to be emptied.
A damaged store reads its log files twice more as it opens.

**My first version still lost the copy.** It kept the old files from the sweep, but a copy is written under its final name, and replaced any file that had it. A node that had once installed an image has a file for each small part,
and fetched those again, from the damaged peer. Such a file is now renamed first, and gets its name back with the old log. `COPY_OVERWRITES_THE_OLD_LOGS_FILE` shows the loss. The fallback of a forced recovery had the same hole.
