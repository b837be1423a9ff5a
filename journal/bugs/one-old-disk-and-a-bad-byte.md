# one-old-disk-and-a-bad-byte

**Found by** a model, working as a tester. After a power cut a standby came back from an older image, and the primary with a bad byte in the ninth of ten writes. The other standby had been off.
The primary deleted its log, and all ten writes were gone.

**Cause.** A damaged node weighed itself as an empty one. An empty node and a restarted one are evidence for their pair, because nothing more can be learnt from them. But this node was not empty, and knew better.

**Fix.** A damaged log has a `LogReach`: how far its sound records, its synced marks and its checkpoints' names show it to go, behind the damage too. `Evidence` counts the node as absent until
a usable log goes as far, and only then as empty. The candidate applies the same rule to the logs that answer its fence, since a disk can go back after the damaged node has looked.

**Committed, or only logged?** The first idea was to count what the log knows to be committed. But a record learns of its commit only from the next one, so the last acknowledged write never counts.
With a damaged checkpoint and a standby that is one write old, that write was lost though its record was sound. `ONLY_KNOWN_COMMITS_OF_A_DAMAGED_LOG_COUNT` shows it.

**Tests.** `LastCopyScenario.aDamagedLogThatGoesFurtherThanAnOldDiskIsWaitedFor` and the two after it, in all three kinds of group. The first loses the write under `DAMAGED_LOG_COUNTS_AS_EMPTY`, the old rule.

**Cost.** If a whole commit set restarts, and the longest log has damage that no peer can repair, the cluster waits for `recover`, even if its last records were never acknowledged. Nothing can tell those from
writes that the others have lost. The first 600 random seeds showed us the simulated operator's surprise at that: it emptied such a disk to force a recovery, and the cluster then went on by itself.
