# The fault sweep at 1001ae8b

Run by a model, as two shards at once on four saturated cores, so the times are upper bounds.

## sweep.py --shard 0/2

2 of 59 cases failed. Of 9081 acknowledged writes and 38494 served reads, and the refusals, 0 broke a promise.

Times are in seconds. Requests are back when the last one has ended that failed or took over a second.

| case | servers | limit | fault lasted | packets dropped | writes back | plain reads back | fresh and token reads back | whole again | failed while healing | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| large:primary | p0 | 17 | 21 | 5603 | 14.8 | 15.6 | 20.4 | 2.8 | 0 | held |
| full-disk:primary | p1 | 22 | 26 | 0 | 20.3 | 0.0 | 0.0 | 5.9 | 0 | held |
| large:builder | a1 | 17 | 21 | 2988 | 5.3 | 0.0 | 2.2 | 1.6 | 0 | held |
| full-disk:builder | a0 | 22 | 27 | 0 | 22.5 | 0.0 | 0.0 | 4.6 | 0 | held |
| large:primary-standby | p0 | 5 | 9 | 1326 | 0.0 | 0.0 | 0.0 | 1.0 | 0 | held |
| full-disk:primary-standby | p0 | 12 | 16 | 0 | 0.0 | 0.0 | 0.0 | 3.3 | 0 | held |
| large:builder-standby | a1 | 5 | 9 | 1190 | 0.0 | 2.3 | 0.0 | 4.3 | 0 | held |
| full-disk:builder-standby | a0 | 12 | 16 | 0 | 0.0 | 0.0 | 0.0 | 3.4 | 0 | held |
| large:coordinator | z3 | 5 | 9 | 223 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| full-disk:coordinator | z3 | 12 | 16 | 0 | 0.0 | 0.0 | 0.0 | 7.9 | 0 | held |
| cut:primary:builder | p2 a2 | 5 | 9 | 441 | 2.7 | 0.0 | 2.2 | 1.1 | 0 | held |
| cut:primary:primary-standby | p2 p0 | 5 | 9 | 378 | 3.3 | 0.0 | 0.0 | 2.1 | 0 | held |
| cut:primary:builder-standby | p2 a1 | 5 | 9 | 179 | 2.9 | 0.0 | 0.0 | 1.6 | 0 | held |
| cut:primary:coordinator | p2 z2 | 5 | 9 | 18 | 0.0 | 0.0 | 0.0 | 0.6 | 0 | held |
| cut:builder:primary-standby | a2 p0 | 5 | 9 | 99 | 0.0 | 0.0 | 0.0 | 1.7 | 0 | held |
| cut:builder:builder-standby | a2 a0 | 5 | 9 | 348 | 0.0 | 0.0 | 0.0 | 2.5 | 0 | held |
| cut:builder:coordinator | a2 z2 | 5 | 9 | 20 | 0.0 | 0.0 | 0.0 | 0.7 | 0 | held |
| cut:primary-standby:builder-standby | p1 a1 | 5 | 9 | 70 | 0.0 | 0.0 | 0.0 | 0.6 | 0 | held |
| cut:primary-standby:coordinator | p0 z1 | 5 | 9 | 14 | 0.0 | 0.0 | 0.0 | 0.8 | 0 | held |
| cut:builder-standby:coordinator | a1 z2 | 5 | 9 | 21 | 0.0 | 0.0 | 0.0 | 0.4 | 0 | held |
| cut:builder:other-builder | a2 b0 | 5 | 9 | 39 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| cut:primary:coordinators | p2 z1 z2 z3 | 5 | 9 | 49 | 0.0 | 0.0 | 0.0 | 0.4 | 0 | held |
| cut:builder:coordinators | a2 z1 z2 z3 | 5 | 9 | 43 | 0.0 | 8.2 | 8.2 | 1.3 | 0 | held |
| no-dial:primary:builder | p2 a2 | 5 | 9 | 306 | 2.6 | 8.6 | 8.6 | 2.1 | 0 | held |
| no-dial:primary:primary-standby | p2 p1 | 5 | 9 | 200 | 9.8 | 0.0 | 9.7 | 2.2 | 0 | held |
| no-dial:primary:builder-standby | p2 a0 | 5 | 9 | 118 | 4.0 | 0.0 | 0.0 | 2.0 | 0 | held |
| no-dial:primary:coordinator | p2 z1 | 5 | 9 | 17 | 4.9 | 0.0 | 0.0 | 3.4 | 0 | held |
| no-dial:primary-standby:builder | p1 a2 | 5 | 9 | 92 | 0.0 | 0.0 | 0.0 | 2.3 | 0 | held |
| no-dial:builder-standby:builder | a0 a2 | 5 | 9 | 217 | 0.0 | 0.0 | 2.0 | 1.6 | 0 | held |
| no-dial:primary-standby:builder-standby | p1 a1 | 5 | 9 | 70 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| no-dial:primary-standby:coordinator | p0 z3 | 5 | 9 | 14 | 0.0 | 0.0 | 0.0 | 1.5 | 0 | held |
| no-dial:builder:other-builder | a0 b0 | 5 | 9 | 69 | 0.0 | 0.0 | 0.0 | 1.1 | 0 | held |
| one-way:primary:builder | p1 a0 | 5 | 9 | 220 | 4.0 | 0.0 | 2.6 | 2.2 | 0 | held |
| one-way:primary:primary-standby | p1 p0 | 5 | 9 | 248 | 4.1 | 0.0 | 0.0 | 2.1 | 0 | held |
| one-way:primary:builder-standby | p1 a1 | 5 | 9 | 147 | 4.1 | 0.0 | 0.0 | 2.0 | 0 | held |
| one-way:primary:coordinator | p1 z3 | 5 | 9 | 43 | 0.0 | 0.0 | 0.0 | 0.6 | 0 | held |
| one-way:builder:primary-standby | a0 p0 | 5 | 9 | 121 | 0.0 | 2.2 | 2.3 | 1.2 | 0 | held |
| one-way:builder:builder-standby | a0 a2 | 5 | 9 | 317 | 0.0 | 0.0 | 0.0 | 2.0 | 0 | held |
| one-way:builder:coordinator | a0 z1 | 5 | 9 | 21 | 0.0 | 0.0 | 0.0 | 1.0 | 0 | held |
| one-way:primary-standby:builder-standby | p0 a2 | 5 | 9 | 32 | 0.0 | 0.0 | 0.0 | 0.6 | 0 | held |
| one-way:primary-standby:coordinator | p2 z2 | 5 | 9 | 14 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| one-way:builder-standby:coordinator | a2 z3 | 5 | 9 | 17 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| one-way:builder:other-builder | a0 b0 | 5 | 9 | 150 | 0.0 | 0.0 | 0.0 | 0.7 | 0 | held |
| kill:primary | p1 | 3 | 7 | 0 | 1.4 | 0.0 | 1.0 | 27.2 | 0 | held |
| cut:primary | p0 | 3 | 11 | 2576 | 11.8 | 0.0 | 3.7 | 17.2 | 0 | late: write at a1: TimeoutError x1, write at b0: TimeoutError x1, write at b2: TimeoutError x1, write at b1: TimeoutError x1 |
| kill:builder | a0 | 3 | 7 | 0 | 4.1 | 0.0 | 5.5 | 26.7 | 5 | held |
| cut:builder | a1 | 3 | 16 | 2582 | 17.5 | 17.6 | 9.8 | 5.6 | 4 | late: write at p1: unavailable x4, write at a0: TimeoutError x4, write at b1: unavailable x3, write at b0: unavailable x3 |
| kill:primary-standby | p0 | 3 | 7 | 0 | 2.2 | 0.0 | 2.3 | 17.3 | 0 | held |
| cut:primary-standby | p0 | 3 | 7 | 1592 | 0.0 | 0.0 | 0.0 | 4.7 | 0 | held |
| kill:builder-standby | a1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 4.0 | 0 | held |
| cut:builder-standby | a1 | 3 | 7 | 1325 | 0.0 | 0.0 | 0.0 | 0.9 | 0 | held |
| kill:coordinator | z3 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.3 | 0 | held |
| cut:coordinator | z2 | 3 | 7 | 200 | 0.0 | 0.0 | 0.0 | 2.5 | 0 | held |
| old-disk:primary | p1 | 3 | 7 | 0 | 0.1 | 0.0 | 0.0 | 0.4 | 0 | held |
| old-disk:builder | a0 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.4 | 0 | held |
| old-disk:primary-standby | p1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.3 | 0 | held |
| old-disk:builder-standby | a2 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.3 | 0 | held |
| swap:primary:builder | p0 a1 | 3 | 7 | 0 | 1.1 | 0.0 | 0.0 | 0.5 | 0 | held |
| swap:primary-standby:builder-standby | p0 a1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.4 | 0 | held |

## sweep.py --shard 1/2

2 of 58 cases failed. Of 8036 acknowledged writes and 33321 served reads, and the refusals, 0 broke a promise.

Times are in seconds. Requests are back when the last one has ended that failed or took over a second.

| case | servers | limit | fault lasted | packets dropped | writes back | plain reads back | fresh and token reads back | whole again | failed while healing | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| slow-disk:primary | p0 | 20 | 24 | 0 | 23.3 | 20.0 | 23.8 | 1.6 | 0 | held |
| hung-disk:primary | p2 | 7 | 11 | 0 | 7.3 | 0.0 | 0.0 | 1.3 | 0 | held |
| slow-disk:builder | a1 | 20 | 24 | 0 | 13.6 | 0.0 | 13.1 | 0.6 | 0 | held |
| hung-disk:builder | a2 | 7 | 11 | 0 | 8.3 | 0.0 | 5.5 | 1.5 | 0 | held |
| slow-disk:primary-standby | p2 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.6 | 0 | held |
| hung-disk:primary-standby | p0 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.8 | 0 | held |
| slow-disk:builder-standby | a1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.4 | 0 | held |
| hung-disk:builder-standby | a1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 1.0 | 0 | held |
| slow-disk:coordinator | z3 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.2 | 0 | held |
| hung-disk:coordinator | z3 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.7 | 0 | held |
| large:primary:builder | p1 a0 | 5 | 9 | 327 | 4.2 | 0.0 | 2.6 | 1.0 | 0 | held |
| large:primary:primary-standby | p1 p0 | 5 | 9 | 412 | 4.3 | 0.0 | 1.1 | 0.8 | 0 | held |
| large:primary:builder-standby | p1 a1 | 5 | 9 | 147 | 4.4 | 0.0 | 0.0 | 1.5 | 0 | held |
| large:primary:coordinator | p1 z2 | 5 | 9 | 46 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| large:builder:primary-standby | a0 p0 | 5 | 9 | 132 | 0.0 | 0.0 | 4.6 | 0.5 | 0 | held |
| large:builder:builder-standby | a0 a1 | 5 | 9 | 248 | 0.0 | 0.0 | 5.0 | 0.9 | 0 | held |
| large:builder:coordinator | a0 z3 | 5 | 9 | 46 | 0.0 | 0.0 | 0.0 | 0.9 | 0 | held |
| large:primary-standby:builder-standby | p0 a1 | 5 | 9 | 0 | 0.0 | 0.0 | 0.0 | 0.3 | 0 | held |
| large:primary-standby:coordinator | p0 z2 | 5 | 9 | 34 | 0.0 | 0.0 | 0.0 | 1.0 | 0 | held |
| large:builder-standby:coordinator | a1 z3 | 5 | 9 | 51 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| large:builder:other-builder | a0 b1 | 5 | 9 | 0 | 0.0 | 0.0 | 0.0 | 0.5 | 0 | held |
| large:primary:coordinators | p1 z1 z2 z3 | 5 | 9 | 106 | 0.0 | 0.0 | 0.0 | 0.3 | 0 | held |
| large:builder:coordinators | a0 z1 z2 z3 | 5 | 9 | 140 | 0.0 | 0.0 | 0.0 | 0.9 | 0 | held |
| no-dial:builder:primary | a0 p1 | 5 | 9 | 205 | 2.2 | 0.0 | 2.0 | 1.8 | 0 | held |
| no-dial:primary-standby:primary | p0 p1 | 5 | 9 | 263 | 2.7 | 0.0 | 2.1 | 1.8 | 0 | held |
| no-dial:builder-standby:primary | a2 p1 | 5 | 9 | 108 | 3.6 | 0.0 | 0.0 | 1.8 | 0 | held |
| no-dial:builder:primary-standby | a0 p0 | 5 | 9 | 49 | 0.0 | 0.0 | 0.0 | 1.6 | 0 | held |
| no-dial:builder:builder-standby | a0 a1 | 5 | 9 | 217 | 0.0 | 0.0 | 0.0 | 1.0 | 0 | held |
| no-dial:builder:coordinator | a0 z3 | 5 | 9 | 19 | 0.0 | 0.0 | 0.0 | 0.8 | 0 | held |
| no-dial:builder-standby:primary-standby | a1 p0 | 5 | 9 | 0 | 0.0 | 0.0 | 0.0 | 0.3 | 0 | held |
| no-dial:builder-standby:coordinator | a1 z3 | 5 | 9 | 14 | 9.8 | 8.9 | 8.9 | 2.1 | 0 | held |
| no-dial:other-builder:builder | b0 a0 | 5 | 9 | 69 | 3.3 | 0.0 | 2.1 | 1.2 | 0 | held |
| one-way:builder:primary | a0 p0 | 5 | 9 | 281 | 3.9 | 0.0 | 2.4 | 1.9 | 0 | held |
| one-way:primary-standby:primary | p2 p0 | 5 | 9 | 151 | 3.1 | 0.0 | 1.4 | 2.5 | 0 | held |
| one-way:builder-standby:primary | a2 p0 | 5 | 9 | 103 | 4.3 | 0.0 | 0.0 | 1.2 | 0 | held |
| one-way:coordinator:primary | z1 p0 | 5 | 9 | 43 | 0.0 | 0.0 | 0.0 | 1.2 | 0 | held |
| one-way:primary-standby:builder | p2 a0 | 5 | 9 | 88 | 6.9 | 9.1 | 11.7 | 2.5 | 0 | held |
| one-way:builder-standby:builder | a1 a0 | 5 | 9 | 166 | 0.0 | 0.0 | 0.0 | 2.7 | 0 | held |
| one-way:coordinator:builder | z1 a0 | 5 | 9 | 41 | 0.0 | 0.0 | 0.2 | 1.0 | 0 | held |
| one-way:builder-standby:primary-standby | a1 p1 | 5 | 9 | 82 | 0.0 | 0.0 | 0.0 | 0.7 | 0 | held |
| one-way:coordinator:primary-standby | z1 p2 | 5 | 9 | 31 | 0.0 | 0.0 | 0.0 | 0.4 | 0 | held |
| one-way:coordinator:builder-standby | z2 a2 | 5 | 9 | 31 | 0.0 | 0.0 | 0.0 | 0.7 | 0 | held |
| one-way:other-builder:builder | b0 a0 | 5 | 9 | 155 | 0.0 | 0.0 | 0.0 | 0.6 | 0 | held |
| pause:primary | p0 | 3 | 7 | 0 | 2.6 | 0.0 | 2.2 | 1.4 | 0 | held |
| empty-disk:primary | p1 | 3 | 7 | 0 | 0.1 | 0.0 | 0.0 | 16.3 | 0 | held |
| pause:builder | a0 | 3 | 7 | 0 | 3.2 | 0.0 | 2.5 | 1.3 | 0 | held |
| empty-disk:builder | a1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 16.0 | 0 | held |
| pause:primary-standby | p1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 1.3 | 0 | held |
| empty-disk:primary-standby | p2 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 4.8 | 0 | held |
| pause:builder-standby | a2 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.8 | 0 | held |
| empty-disk:builder-standby | a1 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 9.8 | 0 | held |
| pause:coordinator | z3 | 3 | 7 | 0 | 0.0 | 0.0 | 6.3 | 1.5 | 0 | held |
| empty-disk:coordinator | z2 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 0.8 | 0 | held |
| damaged-disk:primary | p0 | 3 | 7 | 0 | 8.4 | 8.2 | 7.9 | 11.0 | 0 | held |
| damaged-disk:builder | a0 | 3 | 7 | 0 | 8.0 | 0.0 | 7.8 | 21.8 | 0 | held |
| damaged-disk:primary-standby | p2 | 3 | 7 | 0 | 9.4 | 11.2 | 8.9 | 17.7 | 5 | late: write at p0: TimeoutError x1, write at a0: TimeoutError x1, write at b0: TimeoutError x1, write at b1: TimeoutError x1 |
| damaged-disk:builder-standby | a0 | 3 | 10 | 0 | 10.5 | 5.9 | 11.9 | 19.8 | 2 | late: plain at p2: lagging x2 |
| swap:builder:other-builder | a1 b0 | 3 | 8 | 0 | 3.9 | 0.0 | 3.9 | 13.4 | 0 | held |

## beyond.py, short cases, shard 0/2

2 of 11 cases failed. Of 2630 acknowledged writes and 11367 served reads, and the refusals, 0 broke a promise.

Times are in seconds. Requests are back when the last one has ended that failed or took over a second.

| case | servers | limit | fault lasted | packets dropped | writes back | plain reads back | fresh and token reads back | whole again | failed while healing | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| coordinator-hung-disk+kill:primary | p0 | 5 | 9 | 0 | 2.4 | 6.5 | 1.5 | 34.5 | 0 | held |
| coordinator-slow-disk+kill:primary | p1 | 5 | 9 | 0 | 1.7 | 0.0 | 1.4 | 23.2 | 0 | held |
| zone-large:primary | p0 | 17 | 47 | 19375 | 48.0 | 47.2 | 47.2 | 2.9 | 7 | late: fresh at b0: lagging x99, fresh at a0: lagging x92, plain at b0: lagging x46, plain at a0: lagging x45 |
| large-in:primary | p1 | 17 | 21 | 6228 | 6.4 | 0.0 | 4.6 | 1.7 | 0 | held |
| hung-writes:primary | p0 | 7 | 11 | 0 | 2.4 | 0.0 | 2.1 | 0.9 | 0 | held |
| other-groups:primary | p1 | 5 | 9 | 1649 | 4.0 | 0.0 | 2.2 | 1.7 | 0 | held |
| zone-large:builder | a1 | 17 | 47 | 21966 | 49.1 | 46.9 | 46.8 | 4.2 | 8 | late: fresh at p1: lagging x100, fresh at b1: lagging x86, plain at p1: lagging x53, plain at b1: lagging x47 |
| large-in:builder | a0 | 17 | 21 | 3364 | 3.6 | 0.0 | 2.6 | 0.5 | 0 | held |
| hung-writes:builder | a1 | 7 | 11 | 0 | 2.2 | 0.0 | 2.0 | 0.5 | 0 | held |
| other-groups:builder | a0 | 5 | 9 | 1040 | 2.5 | 0.0 | 2.4 | 1.5 | 0 | held |
| refuse:primary:builder | p0 a0 | 5 | 9 | 158 | 2.0 | 0.0 | 0.0 | 0.7 | 0 | held |

## beyond.py, short cases, shard 1/2

0 of 11 cases failed. Of 2287 acknowledged writes and 9953 served reads, and the refusals, 0 broke a promise.

Times are in seconds. Requests are back when the last one has ended that failed or took over a second.

| case | servers | limit | fault lasted | packets dropped | writes back | plain reads back | fresh and token reads back | whole again | failed while healing | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| coordinator-large+kill:primary | p0 | 5 | 9 | 765 | 10.0 | 0.0 | 4.1 | 35.9 | 0 | held |
| coordinator-no-dial+kill:primary | p1 | 5 | 9 | 0 | 1.4 | 0.0 | 0.0 | 24.8 | 0 | held |
| large-out:primary | p0 | 17 | 21 | 2434 | 4.4 | 0.0 | 3.2 | 0.9 | 0 | held |
| slow-writes:primary | p1 | 20 | 24 | 0 | 11.9 | 0.0 | 10.8 | 4.3 | 0 | held |
| slow-writes:primary-standby | p0 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 1.2 | 0 | held |
| refuse:primary:primary-standby | p2 p1 | 5 | 9 | 107 | 0.0 | 0.0 | 0.0 | 1.0 | 0 | held |
| large-out:builder | a0 | 17 | 21 | 2785 | 2.8 | 0.0 | 2.0 | 1.1 | 0 | held |
| slow-writes:builder | a1 | 20 | 24 | 0 | 2.4 | 0.0 | 2.0 | 0.6 | 0 | held |
| slow-writes:builder-standby | a2 | 3 | 7 | 0 | 0.0 | 0.0 | 0.0 | 1.3 | 0 | held |
| refuse:builder:builder-standby | a0 a1 | 5 | 9 | 207 | 1.2 | 0.0 | 0.9 | 0.9 | 0 | held |
| refuse:primary:builder-standby | p2 a2 | 5 | 9 | 125 | 3.4 | 0.0 | 0.0 | 1.1 | 0 | held |
