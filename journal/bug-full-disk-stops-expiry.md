# A disk that was full of things which expire stayed full

**Found by** the model tester of the core.

**How it showed.** A feed of versioned patches for absent listings filled the disks. Long after `--keep-deletes`, 1,000 small listings took 57 of 64 MiB, and every put got 503.

**Cause.** Served time [stands still on a short disk](bug-outage-ages-deletes.md), and only it frees held patches, remembered deletes and keys.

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
