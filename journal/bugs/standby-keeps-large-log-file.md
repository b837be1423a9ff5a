# A standby kept a large log file, and could not reach the merges that would free it

## How we knew

CI failed once in `VersionFloorIT`: on three full disks of 32 MiB, `tessera set` got `outcome_unknown`. Run alone, three at a time, the test failed 3 times in 24.
Each time the primary logged "no standby takes its log", and nothing was committed again before the test ended.

The first guess was that a change of the configuration now has a key, and so counts as data. It does not. A listing of the three disks, taken during the stall, showed the cause:

| | primary | each standby |
| --- | --- | --- |
| Log files | 2.2 MiB, from record 114 | 7.2 MiB from record 69, and 1.2 MiB from record 120 |
| Ballast | whole | half spent |
| Free | 6.3 MiB | 2.0 MiB |

Each node ends its log files at records of its own. The standbys' checkpoints were at record 138, so only small parts that lay in it could be keeping the older file, nearly a quarter of the disk.
They held what looked like the outputs of the merges that move those parts. But a node with spent ballast takes no record of data, and it regrows the ballast only with 1 MiB to spare, so it never came to those merges.

## Options

1. **Let a standby take data while some ballast is left.** That only moves the point at which it stops. Not built.
2. **Punch holes in a log file that only parts keep.** It frees the most, but a hole under a reader, an image or a running job reads as damage. Not built.
3. **Keep a log file to a thirty-second of the disk.** The stall needs a file that is larger than the headroom and the margin, and on a disk of 1 GiB or more a file of 32 MiB already keeps to that share. Chosen.

With the third, the test passed 36 times in 36 on a busier machine. At the old rate that would happen by chance once in 120 tries. `FullDiskTest.aSmallDiskHasSmallLogFiles` fails without it.
It is not a proof: many small files could each be kept by one part. The primary keeps to a standby's reported room, and moves such parts itself, which is what bounds that.

## A second failure of that run was the test's

`PinIT` paused a replica for eight rounds of writes, while its own client went on reading an export from it with a timeout of 60 s. On a slow machine the client left before the node woke, so it never read `snapshot_expired`.
We first suspected that the JDK's client drops the last chunk before a cut, but it lost none in 15,425 cut responses. A pause that was 45 s longer gave the same failure at the first try.
The client now stops reading during the pause. The checks and limits are as they were.
