# Weakening the rules

A simulation that passes says little until it is known to fail when it should. So each rule of commit,
takeover, pins and freshness was taken out in turn, to see whether a scripted scenario notices, and whether
random runs notice with no script. All 94 weakenings are caught by a scenario. Random runs found 58 of
them within 400 seeds each.

## How a rule is taken out

| option | why, or why not |
| --- | --- |
| A switch in the product for each rule, as the protocol's model has | Not built. It would put 94 ways to lose data into the code that ships. |
| Replace a class behind an interface | Not built. The rules are single lines inside final classes, and the test would run a copy of them. |
| A general mutation tool | Not tried. Its mutants have no names, and most would not be rules. |
| **A named edit to the source, compiled by the test** | Chosen. It changes the very line that ships, and reads like a diff. |

An edit must match exactly once, whitespace aside. That earned its keep within ten minutes of landing: two
edits went stale under unrelated changes, and both failed by name. The price is that whoever moves such a line
mends its entry in `weakenings.txt`. Only the edited files are compiled. They get a class loader with its own
copy of the cluster and the simulator, and of the store only if an edit is in it. The whole set took 30 s on one
thread of a shared 32-core machine, and 102 s when that machine's load was over 120.

Each entry also names what the failure must say, since a scenario can fail on its way to the situation. The
first symptom for diverging histories, `committed 1:`, was worthless: every failure ends with a dump of the
nodes that contains those words. Running the set under other seeds then showed two scenarios that sometimes
missed their situation and passed anyway. In one, the old primary had dropped its longer log before the takeover.

## What reading the code found

Each was first a suspicion from reading, then a scenario that failed, then a fix. The two under "ask every node"
are the exception: the first showed up when a scenario that should have passed did not. Random runs had been
passing with all of them in place.

| bug | harm | fix |
| --- | --- | --- |
| A repeated question kept its id. After about 13 s the primary forgot when it first asked, and dated it anew. | A confirmation that had waited out a partition made a deposed primary **serve data 13 s old**, with a lag limit of 5 s. No random fault lasted over 12 s. | Each repeat has its own id. |
| Ask every node: a restarted node claimed before it had read the registry. | With the whole group on old disks, a write held by a reachable replica was given up. | No claim before the registry is read. |
| Ask every node: the others' 500 ms ran from the start of fencing. | The same, when the group answered late. | It runs from when they are first asked. |
| A subscription unknown to the parent after 200 ms counted as lost. | At a round trip of 320 ms a replica never got the log. | Only a reply to a later probe counts. |
| A node below a relay never hears from the primary unasked. | After one broken connection it refused its clients' writes for good. | It asks again. |
| Both standbys could be replaced at once, for better zones. | With the coordinator down nobody counted, and writes and reads stopped. | One healthy standby stays. |
| A claim counted as headway before it had landed. | A node that could read the record but not change it blocked every takeover. | Only a landed claim counts. |
| Reports sent to a dead relay were gone. | A cursor used just then expired before its lease was out. | A new parent is told the last 1.5 s of them. |

Two more were reproduced and needed a new rule, which they now have: a primary whose sync hangs went on
vouching, so nobody took over; and a standby with a full disk could win a takeover. A third, fixed later: a replica whose
file connection alone stayed broken kept its parent, and fell behind until that healed.

## Guards that cover each other

These take more than one edit, because the code enforces the rule in several places. Most overlaps were found by
reading, and their edits were not each tried alone.

| weakening | guards |
| --- | --- |
| `DROP_LAST_STANDBY` | An empty choice is ignored, an empty group is never ready, and `Group` refuses one. |
| `ACK_AFTER_FENCE` | The answer covers the unsynced tail, a new epoch ends the stream, and a late acknowledgement carries the new epoch. |
| `UNCHECKED_FETCH` | The copy is taken only from the incarnation that answered, and must end at the reported record. |
| `COMMIT_BEFORE_ACTIVATION` | Nobody counts before the listing, and no acknowledgement is looked at. |
| `NEVER_STEP_DOWN` | A newer epoch ends the post, and so does the primary's look at the record every 5 s. |
| `SURVIVE_FAILED_SYNC` | A failed sync of the log ends the process, and so does any job's I/O failure. The second came later, and made the single edit pass. |
| `RECORD_BEFORE_FILE` | The subscription waits, and the store refuses. With both gone the node ends when it applies the record. |

A node also checks for evidence before it claims, which hides a missing check after the claim (`NO_EVIDENCE`).
Scenarios therefore urge a node to claim, as a handover does. Another overlap showed itself: repeating pins to a new
parent made `NEW_PRIMARY_RECLAIMS_AT_ONCE` pass, until its scenario read the page earlier.

## Results

The middle column is the first thing to fail. "Assertion" means the scenario's own check of the rule, with
its label: 37 weakenings end there. For some, such as `NO_RECHECK`, `ANONYMOUS_CLAIM`, `RELAY_UNCOMMITTED` and
`PATH_IGNORED`, that shows the rule broken, and the script does not go on to a broken promise.

The last column is how many cluster seeds, from 0, it took for one to fail that passes without the weakening;
"none" is none in 400. It was measured once, and any change to the code or the faults moves it. A star marks a
failure that is a side effect, and not the harm that the rule prevents.

### Commit

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `COMMIT_WITHOUT_STANDBY` | committed, not durable | 1 |
| `COMMIT_BEFORE_OWN_SYNC` | committed, not durable | 1 |
| `ACK_BEFORE_SYNC` | committed, not durable | 1 |
| `WAIT_FOR_BOTH_STANDBYS` | assertion: the time of a write | none |
| `APPLY_UNCOMMITTED` | committed, not durable | 1 |
| `RELAY_UNCOMMITTED` | assertion: a plain replica has an uncommitted record | 341 |
| `COUNT_ANY_INCARNATION` | two histories | 3 |
| `PROMOTE_WITHOUT_FSYNC` | committed, not durable | 9 |
| `LOG_NOT_SYNCED` | synced record lost | 2 |
| `LOG_NAME_NOT_SYNCED` | synced record lost | 2 |
| `PROMISE_NOT_STORED` | promise lost | 2 |
| `SURVIVE_FAILED_SYNC` | outlives a failed sync | 6 |

### Changing standbys

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `COUNT_BEFORE_CAS` | committed, not durable | 1 |
| `COUNT_WHILE_DROPPING` | committed, not durable | 163 |
| `DROP_WITHOUT_WAIT` | committed, not durable | 25 |
| `RESUME_AFTER_CAS_TIMEOUT` | committed, not durable | none |
| `VOUCH_WHILE_DROPPING` | stale node serves | none |
| `DROP_LAST_STANDBY` | committed, not durable | 1 |
| `KEEP_DEAD_STANDBY` | stall | 8 |
| `NO_REFILL` | stall | 3 |
| `REPLACE_BOTH_STANDBYS_AT_ONCE` | writes stop | none |

### Takeover: when to claim, claiming and fencing

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `CLAIM_WITHOUT_AGREEMENT` | assertion: the epoch, under a working primary | none |
| `CLAIM_WITHOUT_PROSPECT` | assertion: the epoch, under a working primary | none |
| `DEFER_TO_UNLANDED_CLAIM` | stall | none |
| `NEVER_SUPERSEDE` | stall | 7 |
| `NEVER_STEP_DOWN` | stall | 11 |
| `ANONYMOUS_CLAIM` | assertion: who fences | 256 |
| `FENCE_NOT_KEPT` | two histories | none |
| `ACK_AFTER_FENCE` | two histories | none |

### Takeover: evidence, and old and empty disks

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `NO_EVIDENCE` | two histories | none |
| `ONE_PAIR_ENOUGH` | two histories | 3 |
| `TRUST_RESTARTED` | two histories | 47 |
| `SAME_INCARNATION_AFTER_RESTART` | two histories | 19* |
| `HAS_DATA` | two histories | 74 |
| `SAME_INCARNATION_AFTER_DAMAGE` | assertion: the group, without evidence | none |
| `NEW_INCARNATION_ON_TRUNCATE` | stall | none |
| `ASK_ONLY_THE_GROUP` | two histories | 124* |
| `CLAIM_BEFORE_REGISTRY` | two histories | none |
| `NO_TIME_TO_ASK_ALL` | two histories | none |
| `TOKEN_WITHOUT_EPOCH` | assertion: after its seq is used again | 74 |
| `FORCED_RECOVERY_REUSES_SEQS` | stale node serves | 3 |
| `FOLLOW_ROLLED_BACK_RECORD` | assertion: the repaired record | none |

### Takeover: adopting a log and listing a group

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `NO_RECHECK` | assertion: a superseded epoch | none |
| `KEEP_OWN_LOG` | two histories | 20 |
| `LONGEST_LOG` | two histories | none |
| `UNCHECKED_FETCH` | two histories | none |
| `ACTIVATE_WITHOUT_STANDBY` | committed, not durable | 4 |
| `ACTIVATE_BEFORE_OWN_SYNC` | committed, not durable | 10 |
| `COMMIT_BEFORE_ACTIVATION` | committed, not durable | 2 |

### Divergence

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `KEEP_CONFLICT` | node ends | 7 |
| `DROP_WHOLE_TAIL` | synced record lost | 2 |
| `DROP_COMMITTED` | assertion: the last copy is kept | none |
| `SERVE_DIVERGED` | assertion: a diverged node serves | none |
| `RECOVER_UNCOMMITTED` | two histories | 2 |

### Files before records

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `RECORD_BEFORE_FILE` | node ends | 3 |
| `MERGE_BEFORE_COPY` | writes stop | none |
| `MERGE_WAITS_FOR_ALL` | writes stop | none |
| `FILE_NOT_SYNCED` | synced record lost | 3 |
| `NAMES_WITHOUT_EPOCH` | assertion: the names of parts | 9* |

### Repeated keys

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `KEYS_ONLY_WHEN_COMMITTED` | assertion: the answer to a repeat | 9 |
| `UNAVAILABLE_THOUGH_LOGGED` | assertion: the answer to a repeat | none |

### Pins and reclaiming

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `MERGE_FREES_AT_ONCE` | assertion: a snapshot in use | 22 |
| `REPORT_OLDEST_KEPT` | assertion: an unused snapshot | none |
| `OPEN_READERS_NOT_REPORTED` | assertion: a snapshot in use | 42 |
| `FINISHED_READS_NOT_REPORTED` | assertion: a snapshot in use | none |
| `RELAY_DROPS_REPORTS` | assertion: a snapshot in use | 42 |
| `RELAY_REPEATS_REPORTS` | assertion: an unused snapshot | none |
| `PRIMARY_IGNORES_OWN_READERS` | assertion: a snapshot in use | 42 |
| `REPORT_IS_NO_LEASE` | assertion: a snapshot in use | 9 |
| `REPORTS_DIE_WITH_RELAY` | assertion: a snapshot in use | none |
| `NEW_PRIMARY_RECLAIMS_AT_ONCE` | assertion: a snapshot in use | 9 |
| `LEASE_NEVER_ENDS` | assertion: an unused snapshot | none |
| `NO_AGE_LIMIT` | pin outlives its limit | 8 |
| `NO_BYTES_LIMIT` | assertion: pinned bytes | none |
| `RECLAIM_BY_SEQ` | assertion: pinned bytes | 28 |
| `READER_NOT_REVOKED` | assertion: a reader is told of a reclaim | none |
| `UNMAP_UNDER_READER` | read of unmapped memory | none |
| `AT_TAKES_NEAREST` | assertion: a seq inside a commit | none |
| `CHECKPOINT_PAST_RECLAIM_POINT` | assertion: a snapshot in use | 3* |
| `COPY_SAYS_EXPIRED` | assertion: a snapshot that others keep | 9 |
| `COPY_PINS_NOTHING` | assertion: the reclaim point during a copy | none |

### Freshness

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `FRESH_BEFORE_APPLYING` | stale node serves | 2 |
| `LAG_CHECKED_ONLY_ON_TICKS` | assertion: a stale node serves | 33 |
| `MONOTONIC_CLOCK_ONLY` | stale node serves | 105 |
| `PULSE_DATED_ON_ARRIVAL` | stale node serves | 30 |
| `RELAY_AGE_IGNORED` | stale node serves | 3* |
| `SERVE_ON_RESTART` | stale node serves | 2 |
| `VOUCH_UNCONFIRMED` | stale node serves | 38 |
| `CONFIRMATION_DATED_ON_ARRIVAL` | stale node serves | 38 |
| `REPEAT_UNDER_ONE_ID` | stale node serves | none |
| `NO_HYSTERESIS` | assertion: a node near the limit serves | none |
| `TOKEN_IGNORED` | assertion: a read ahead of its node | 5 |
| `FRESH_READ_JOINS_EARLIER_QUESTION` | assertion: a fresh read without the last write | 306 |

### The relay tree

| weakening | the scenario fails with | seeds unaided |
| --- | --- | --- |
| `PATH_IGNORED` | assertion: a cycle | none |

## What random runs miss

The reasons are reasoned, not measured.

- **Nothing checks it.** Needless takeovers (`CLAIM_WITHOUT_*`), the time of a write beside a silent standby,
  flapping at the lag limit, the limit on pinned bytes, and pins that outlast their lease but not the short age
  limit (`LEASE_NEVER_ENDS`, `REPORT_OLDEST_KEPT`, `RELAY_REPEATS_REPORTS`).
- **A stall that ends with its fault.** Progress is required only once all faults have stopped, so
  `MERGE_BEFORE_COPY`, `MERGE_WAITS_FOR_ALL`, `COPY_PINS_NOTHING` and the stalls among the bugs above leave no trace.
- **The fault is never drawn.** A record that rolls back, two old disks in a pair, damage found by a running
  node, a fault of over 12 s.
- **The window is narrow.** A change of group in doubt while the dropped standby is healthy, an acknowledgement
  that crosses a fence, an old disk between an answer and its copy. The model needed up to tens of millions of
  steps for these. Scripts are the cheap way to keep them tested.

## Where the model's counterexamples are tested

Every weakening named after a switch of the model has its scenario in `weakenings.txt`. The other cases:

| case | test |
| --- | --- |
| a whole group of old disks; a lost write is reported | `EvidenceTest` |
| the record rolls back; a claimant fences and dies; a superseded claimant | `TakeoverTest` |
| the reclaim point moves; a merge takes no seq; `at` inside a commit; a cursor on a restarted or copied node | `PinsTest` |
| uncommitted merges at recovery; files before records; file names | `FilesTest` |
| a key repeated in flight, after a takeover and after a copy | `RepeatedKeyTest` |
| a cycle in the tree | `RelayTest` |
| a dead standby with no spare; two nodes; one node | `StandbyChangeTest`, `CommitTest` |

## Added later

These were not tried against random runs, and are not counted in the figures above. Four rules had first been left out.

| weakening | what it took |
| --- | --- |
| `COPY_PINS_FROM_THE_START` | The last round of a copy was a fixed 256 MiB, which no simulated index reaches. It is now eight log files, the same in production, so simulated copies take rounds too. |
| `FULL_REPLICA_KEEPS_SNAPSHOTS` | Only a scenario. |
| `EMPTY_COORDINATOR_VOTES`, `BLOCKED_EXPORT_KEEPS_ITS_PIN` | The simulation runs neither ZooKeeper nor HTTP. The edited class goes first on the class path of a child JVM, which runs that module's own test. |

The rules for [damage](mending-damage.md), for [changes of the configuration](changing-the-configuration.md) and for formats came with their entries.
