# The baseline

Commit `ab556f1` is the first at which the whole main job works on real processes. (One of its 9,600 simulation seeds fails, through
a blind spot of the simulator that was closed later.) It re-indexes a listing for each change of
price or stock, and stores listings uncompressed. Later measurements compare with it.

## Thirteen nodes on one machine

    bin/tessera-bench soak --dir DIR --replicas 12 --listings 2000000 --duration 10m --updates 20500 --restart

The first try, for 90 s on the machine's one disk, gave no violation but missed freshness by far: searchable p99 was 9 s on the worst
replica, and four replicas fenced themselves. Each update cost about 3,000 bytes on each node, merges included, and thirteen nodes
wrote 600 to 1,200 MB/s to a disk that had measured 380 MB/s for one writer. The cores were contended too. That is an artefact of
thirteen nodes sharing a disk, but it showed that bytes per update, and not CPU, would be the first limit of the write path.

The ten-minute run, at `47b78b4`, kept its data on tmpfs for that reason. The 32 cores were 50 to 99% busy, partly with other work.

| | |
| --- | --- |
| updates | 20,499/s acknowledged, none refused |
| reads, exports | 1,000/s, none refused; 38 exports of 30 s, 19 of them resumed on another replica |
| merges | 338 a minute |
| send to searchable, worst replica | p50 34 ms, p99 192 ms, worst 1.2 s |
| checked | 131,012 batches, 60,265 gets, 90,203 searches and 28M exported listings against the oracle |
| after `cluster down` and `cluster up` | exact |
| violations | none |

With prices patched in place (`41ff175`) the same command fitted on the one real disk: 20,499 updates/s, 405 merges a minute, no
violation, and exact after a restart. But searchable p99 was 1.4 s on the worst replica (p50 26 ms), and 5,325 tries were refused as
`overloaded`. It had 18 of the cores, and builds and other clusters shared those and the disk, so we do not know what a quiet disk gives.

The commits between `47b78b4` and the baseline are fixes and tests. The last of them came from the test of a paused replica: its export ended in
`lagging` where `snapshot_expired` is promised, because the server asked again for the snapshot and the lag fence answered first. That fix left a race, which
the same test found later: while a copy is swapped in, the node briefly knows no reclaim point.
