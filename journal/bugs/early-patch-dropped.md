# A versioned patch that overtook its put was forgotten

**Only partly fixed: patches are held, but a put after `--keep-deletes` and an overtaken `add` have no fix.**

**Found by** reading the manual against its own promise, and shown by the tester of recorded runs, a model.

**How it showed.** A patch of version 2 came before the put of version 1, or before the put that relisted. It was acknowledged as `missing`, and the older put's price stood.

**Cause.** `Versioning` wrote no row for a patch of an absent listing.

**Fix.** The patch's newer fields are held in the id's row, just as a deleted listing's are, and a put that is older gets them. The row has a deleted listing's form and expires with `--keep-deletes`, so no format
changed, and an older release reads it. The held values may come to a listing's size. An export gives the row with `deleted`, and without `whole` if there was no delete. `Operation.restore` writes
such a line as its patches, after the delete if there was one: the old way, by a put and a delete, would have deleted a listing that the other cluster has.

**Two of the tester's four cases have no fix.** The argument was checked a second time, allowing refusals. A fix may refuse, but not ordinary input, and its state must be bounded.

*A put that comes after `--keep-deletes`.* Let n ids be candidates. Any subset of them is deleted with version 2, and the limit passes. Then each gets a put with version 1. It must not be applied for the ids in the subset. For the
others it is a new listing's first put, and must be. So the answers spell out the subset, and the cluster must have kept n bits, for any n, however long ago. That is a row for every id ever deleted, which is what a long `--keep-deletes` is.
Each bounded summary therefore errs:

| summary | what goes wrong |
| --- | --- |
| The greatest forgotten version | It refuses the first put of every new listing that counts from 1. With versions from clocks, it refuses a reload of listings that last changed before some delete. |
| That maximum for each hash of the id, or a Bloom filter | The same, for a share of new ids that grows towards all of them. Those sellers could do nothing but raise their versions. |
| Refusing versions that look like old times | A version need not be a time. |

Even unbounded state could not tell the late put from an intended one. The released manual lowers a listing's version by deleting it, waiting for `--keep-deletes` and putting it again, which is the tester's requests, byte for byte.

*A versioned `add` that is overtaken.* Versions may have gaps. Send any subset of the versions below n, then n, and then one version v below n. It must count if v was not in the subset, and must not if it was, since feeds deliver twice.
Again that takes n bits, for one field. The refusals that were weighed:

| refusal | what goes wrong |
| --- | --- |
| Every versioned `add` | In order it is exact, and is the only way to make an amount safe to repeat for longer than a key lasts. |
| A batch with a stale `add` | Every late repeat is one, so an ordinary replay of a feed would stop, and lose the batch's other lines. It would tell the client no more than `stale` does. |
| One that skips a version | Versions from a clock always do. |
| Counting within a window of the last k versions, and refusing beyond it | This is bounded, and would mend short overtakings. But a replay from before the window is ordinary and would be refused. Answering `stale` there instead leaves the bug, and makes the result depend on k. Either reverses the released rule that a stale `add` adds nothing. It was not built. |

Such an amount is never acknowledged as applied: its id is in `stale`. An amount without a version, under a key, always counts once.

For the same reason an early patch's amounts are not held: its sum would start from 0 and not from the put's value. Its answer says `missing`.

**Tests.** `VersionsTest.everyOrderOfPutsPatchesAndADeleteEndsTheSame`, `anEarlyPatchOutlivesARestartWithoutItsSumsAndGoesInTime` and `earlyPatchesHoldNoMoreThanAListingMay` failed before. The oracle holds such patches too. In the tester's script two of the four cases are still wrong.

**Cost.** A row for each absent id that a feed patches, for `--keep-deletes`. A patch of a deleted listing starts the delete's time again.

## Fixed after all

`early-patch-dropped` is closed by two refusals that the tables above turned down. The [version floor](../version-floor.md) is "the greatest forgotten version", but the operator chooses it, so a feed that counts each listing from 1 leaves it at 0 and pays in disk.
And every versioned `add` is refused. It was not the only way to make an amount safe to repeat: an `if` on a counter in the listing does that, and also reports a gap.

`VersionFloorIT.noOrderOfArrivalLetsAnOlderOperationWin` has the script's four cases.
