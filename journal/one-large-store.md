# One large store, with no standby

Before there were partitions, this was the only way to try a large catalogue on one disk. `experiments/LoneStore.java` no longer compiled, since nothing builds it,
and `experiments/on-hosts.sh` now runs the real thing. So it and `large-catalogue.sh` are removed; `1c308203` has both. This is what the manual said of them.

## 400M listings on one machine

    experiments/large-catalogue.sh 400000000 30m SCRATCH OUT
    experiments/large-catalogue.sh 4000000 2m SCRATCH OUT          # to compare with

It loads `tiny` listings over HTTP into one real store with no standby, since a cluster needs twice the disk. It holds 60,000 updates and 1,000 searches a
second for the time given, after 30 s that are not measured. With the updates still going it times each class of search, and then kills and restarts the store. Last, it checks the answers.
Runs that share an `OUT` are shown side by side, and `OUT/growth.jsonl` has every figure.

**400M has not been run.** These are single runs on a crowded machine, with windows of 40 and 60 s:

| listings | index, GiB | first load/s | searchable, p99 / max ms | µs of CPU a search | restart, s: serving / ready | wrong of checked |
| --- | --- | --- | --- | --- | --- | --- |
| 10M | 1.3 | 98,000 | 96 / 140 | 197 | 6 / 26 | 0 of 1,109 |
| 40M | 5.0 | 143,000 | 80 / 150 | 342 | 10 / 31 | 0 of 1,079 |

By extrapolation from those, the large run takes about 90 minutes on 24 cores or more, 70 GB of free disk in `SCRATCH` and 80 GB of memory. `PORT` moves the store
from 7390. `STORE_OPTS` replaces its `-Xms8g -Xmx8g`, and there `-Dmemory=BYTES` is its `--index-memory`.
