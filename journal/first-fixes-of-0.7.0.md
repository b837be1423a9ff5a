# The first fixes of 0.7.0: what testing them showed, and what is left

Ten models tested 0.6.0 and these fixes on real processes. All of them shared one machine of 32 cores, at a load of up to 300, so no timing here is fit to publish. The README lists the open bugs that have a test. This entry has the rest.

## Fixes that did harm

- [The heir's return of the writes](bugs/heir-forgets-promotion.md) cured an outage and lost writes. It was taken out. The simulator had passed it, since no scenario forced the heir after a return.
- [The test of all orders](order-of-versions.md) covers one store's lines. Its tester found the rest at the edges that it leaves out: exports, upgrades and the floor.

## Open, without a test

- An export carries neither a filter's earlier versions, nor rows' history, nor the mark of filters that the floor has forgotten. Below the floor, a patch of a live listing or a `restore` can still pass a forgotten filter.
- A stored XGBoost model with dropout or early stopping keeps its wrong scores until it is sent again, since the stored form has lost the weights.
- Adding a vector field over stored members still rounds their numbers.
- In JavaScript, `version: undefined` beside `delete_where` is dropped, so the delete would no longer spare newer listings. Only a dry run was tried.
- The simulator's `chains` takes no backups, so it could not have found [backups-out-of-order](bugs/backups-out-of-order.md). Promotion is still not one state machine.
- Code that only serves nodes of 0.5.0 has not been deleted.

## Seen once, and not explained

- Three writes were acknowledged after SIGSTOP had been sent to both standbys of a group of three, at a load of about 140. The signal may have landed late. The logs were not kept, and eight more rounds all gave the unknown outcome.
- `keys_kept_ms` was 0 for 30 s.
- While a starved old region was starting, a Java client with seeds in both regions connected, and its put was of unknown outcome after 60 s. It may have joined the old region.
- `VersionFloorIT.aFloorAboveEveryVersionNeedsForce` failed with three partitions at a load of about 300. The command got "503 lagging: partition 1: node node-7 cannot show that it is within the lag limit", where the test expects the refusal of the floor. That is the right answer of a starved cluster, but the cause is inferred.
- `SmallDiskTest.aCatalogueOfHalfTheDiskIsRewrittenForEver` passes with its own seed, and fails with 1 of 16 others, with or without these fixes. Merges take the writes' room while a checkpoint is slow.

## Fixes that no tester has run

- Those of the Kafka sink, of a preset's added field, of a backup's format and of the chart.
- The last fixes of words, and the refusal of an object in a filter that shows no member.
- `remove --cluster`, [relay-beats-healthy-heir](bugs/relay-beats-healthy-heir.md), [upgrade-strands-follower](bugs/upgrade-strands-follower.md), [old-source-never-copies](bugs/old-source-never-copies.md), [time-vouched-for-runs-ahead](bugs/time-vouched-for-runs-ahead.md) and [move-ends-cursors](bugs/move-ends-cursors.md) were only read.
- Merges that are large enough to spill, and fetching ahead with merges of gigabytes.
