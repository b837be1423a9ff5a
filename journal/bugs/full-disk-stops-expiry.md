# A disk that was full of things which expire stayed full

**Found by** the model tester of the core.

**How it showed.** A feed of versioned patches for absent listings filled the disks. Long after `--keep-deletes`, 1,000 small listings took 57 of 64 MiB, and every put got 503.

**Cause.** Served time [stands still on a short disk](outage-ages-deletes.md), and only it frees held patches, remembered deletes and keys.

**Why the clock is not simply left running.** While puts are refused, a feed keeps its late ones. If deletes expired meanwhile, those puts would bring listings back: a wrong answer for a hang.
Running it only when such things fill the disk has the same fault. So each of the three has its own way out.

| what | fix |
| --- | --- |
| Held patches | They are refused once rows of absent listings take a quarter of the disk (`HeldRoom`). Puts go on, and so does the time. Dead rows are weighed in bytes, as listings are. |
| Keys | A repeat is answered on a short disk too, so that time can count. The primary drops a run that has spent 11 minutes so, with a `MERGE` that has no output, in log format 3 (`StalledKeys`). |
| Remembered deletes | Refusing them would refuse deletes, and forgetting them is unsafe, so the operator decides, by lowering `--keep-deletes`. That freed almost nothing, since a batch swept the rows of one tick. It sweeps some thousands. |

**Tests.** `ExpiringDataTest` has one for each, and all failed before. The tester's script holds because the feed is refused early. Its `--keys` form takes 17 minutes, and was not run.

**Cost.** A batch with a patch that would be held past the quarter gets `unavailable` as a whole, and time passes for any put in it. A new primary counts a key's 11 minutes on a short disk afresh. Speed was not measured.

**Left.** A disk that holds nothing but a day's remembered deletes, at some 50 bytes each, needs the operator.

## A second attempt: no fix is both safe and sure to end

**Open.** What is left cannot be mended by any rule.

Let one feed send in order, and repeat what is refused. It puts and deletes listings with new ids, and will next send a late put of some id. That put must be stale just if the id was among the deleted, so the cluster needs
at least a bit for each candidate id. With enough ids that is more than the disk, while the catalogue is empty. At that point the cluster has three choices:

1. Forget a delete before its time. The late put revives its listing.
2. Refuse the feed, and let time pass. The feed waits, with its late put, until a delete has expired. That may be the put's own, since the cluster cannot see what is queued. It revives its listing because the cluster kept it waiting.
3. Refuse the feed, and stop the time. Nothing expires, and only the operator can add space or accept the risk.

The first two are wrong answers, so the product does the third. A reserve for puts only moves the point, since the feed uses that up too.

| tried or weighed | result |
| --- | --- |
| Let the time run on a short disk | Built. The disk frees itself, and `OutcomesTest.aFullDiskAgesNoDelete` fails: the late put revives its listing. |
| Refuse deletes of absent listings past the quarter | Not built. It would pass the known issue's script, but 317 batches that each put and deleted ten listings left a disk just as stuck, with no such delete. It is also choice 2, at a quarter of the size. |
| Let the time run while no put is being refused | Not built. A feed that backs off looks the same as none, and one that keeps trying never gets through. |
| Keep hashes in place of ids | Not built. It saves a constant factor, and an export needs the ids. |

The same holds for the values of held patches. Their refusal past the quarter is choice 2 for a feed that waits on it, so it [is final](refused-batch-holds-up-feed.md).

**Replaced rows count towards the quarter.** That lead is true. With 53 patches held, a further one was refused until 11 had got their puts, when a merge dropped the rows. They do take the disk until then, and a
merge follows once a fifth of the versions is dead. Leaving them out would mean reading every replaced row's size in each flush, so it was left.

## Fixed by a fourth choice

`full-disk-stops-expiry` is closed. The three choices leave one out: forget, and refuse what can then not be judged. That is the [version floor](../version-floor.md), which is safe to raise at any moment.
Served time now ages only keys and runs on a short disk, so `HeldRoom`, `StalledKeys` and `AwaitedRepeats` are gone.

A disk that fills with deletes whose versions are not times still needs the operator, for one command. `VersionFloorIT` has both scripts' cases, on disks of 32 MiB.
