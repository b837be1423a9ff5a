# A spent ballast stopped deletes for good

**Found by** the model tester of the latest fixes, in 3 of 22 rounds under quotas and 1 of 15 on plain disks.

**How it showed.** Six sellers rewrote and deleted their listings on disks of 28 MiB. When they stopped, a delete of one listing still got `the primary's disk is full` 75 s later, with up to 6 MiB free.

**Cause.** A checkpoint had spent the ballast. No delete or merge was allowed until all of it could be refilled, which is 4 MiB and twice the checkpoint, and patches had made the checkpoint large. Only deletes and merges could have freed that room.

**Fix.** Where the whole ballast does not fit, a spent one is refilled to its least size or to that of the next checkpoint, whichever is more, and deletes and merges go on. Other writes still wait for room for the whole.

**Test.** `QuotaTest.patchesLeaveRoomForTheirCheckpoint` failed in 3 of its 9 cases without the fix. The form on plain disks has no test of its own. The tester's script then held for 16 rounds under quotas and 9 on plain disks. It is a race, so that shows little by itself.

**Cost.** For that time the ballast covers one checkpoint, where it covered two.

## Under a quota that no write had met

**How it showed.** In one of the tester's rounds only 1 MiB was free, the ballast was empty and the next checkpoint needed about 2 MB. Eight tries to reach that state on purpose failed. A later model, fixing it, reached it in both of two ways:
with a disk that hides its limit, and on real nodes with quotas of 28 MiB and one batch that patched 2 kB into each of 8,000 listings. Patches of 6 kB into 3,000 listings did not show it.

**Cause.** The room for the checkpoint of new patches was only counted, against a free space that leaves out the quota. The log could take all of the quota, and only that checkpoint frees the log.

**Fix.** Every node grows its ballast by twice a record's patches before it logs the record (`Room.holdForPatches`). If that meets a quota, the record is refused like one that does not fit. A checkpoint that finds no room spends enough for those patches,
and what is lent under a quota leaves them out. A disk that gets cramped takes back what the ballast no longer needs.

**A failed try.** With the patches held once, 2 cases still stuck. Their checkpoint was written, but the ballast could not then be refilled for the next.

**Tests.** `UnmetQuotaTest.deletesMakeRoom` failed in 18 of its 48 cases before. The batch of 8,000 is now refused, whether the primary, the standbys or all have the quota, and deletes and puts go on. The tester's script held for 5 rounds.
The simulator passed 1,500 seeds of the store and 400 of the cluster.

**Cost.** Zeros are written when the patches since a checkpoint pass their highest mark so far, and the ballast keeps that size while the disk has room. Speed was not measured. A batch of patches that fits the standbys' quotas once but not three times
now stops writes until a takeover drops it, with [the same risk from a restart](quota-wedges-cluster.md) as one that does not fit at all. A disk that is stuck already needs a larger quota.

**What the growing ballast costs on a large run.** With 4.1M listings and 2M patches of 800 bytes during a rewrite, the primary's disk peaked at 10.3 GB, against 8.2 GB on `5998b6da`, in one run of each. The ballast is the likely cause, and was not weighed apart.
That passes the 9.1 GB which the script `merge_patches_fill_heap` allows itself, so as written it stops without a verdict. In a copy with that allowance raised, no node ended and the segment was rewritten.
