# Simulating the code that ships

## The problem

A model check had shown the protocol's rules safe, but it left out files, merges, copies, timeouts and
recovery, and said nothing of liveness. Tests on real processes get through a few faults a minute and
cannot repeat one. We wanted thousands of faults a second on the real `Node` and `Store`, each repeatable.

## What it found

The first cluster run came within minutes of the store's first commit. Rates are from the fault mix of the time.

| bug | how it showed | how often | fix |
| --- | --- | --- | --- |
| A node shunned a silent parent by name, and renewed that on every tick. When the parent restarted and claimed the epoch, its invitations were ignored for ever. | A two-node cluster never recovered. | 10 of 500 seeds | Shun one run of a node. |
| A replica far behind was sent a whole log, and stopped at a merge whose file the parent then reclaimed. The parent had nothing more to send, so it never declined, and its heartbeats kept the stream alive. | One node never served again. | 1 of 3,000 | Subscribe again when the awaited file is missing. |
| A restarted standby held a synced, committed record past what it knew to be committed. Its parent no longer had the records after that point, so it installed an image from the middle of its own log and dropped the record. | `SyncedIsKept`. No write was lost in that run. By reasoning, one old disk would then have lost it, inside the fault model. | 1 of 15,000 | Commit up to an image that the log already holds. |
| A change of group landed after its primary had died. The survivors weighed evidence against the group they remembered, and nobody read the record while evidence was lacking. | The cluster waited for nodes that it did not need. | 3 of 29,000 | Read the record while waiting. |
| A merge takes no seq, so one snapshot has several states, and a reader pins one. A revoked pin was reported as `snapshot_expired` even when the snapshot lived on, or was still the newest. | The checker's `PIN` rule. Two of the seeds had no fault at all. | 5 of 10,000 | Pin the same snapshot again, and pass on that answer. |
| Of two logs that ended alike, a forced claimant with an empty disk adopted the one that no longer had its first records. | A forced recovery timed out. | 1 of 40,000 | Prefer the log that reaches further back. |
| A merge whose writer had closed swallowed the failure of its sync. | `FailedSyncIsFatal`. | 1 of 40,000 | Any job's I/O failure ends the process. |

All but the revoked pin are scripts in `FoundBySimulationTest` and `FailedSyncTest`, and each fails without
its fix. The store simulation and the torn-merge test found no bug in the store.

The only safety bug was seen by a white-box invariant. For a client to see it, a second rare fault would
have had to follow the first. That is the case for invariants that fire when redundancy is lost, rather
than when data is.

## Is it strong enough?

We broke one line at a time and ran up to 1,500 seeds, stopping at about 50 failures.

| change | seeds that failed |
| --- | --- |
| the primary commits before its own sync | 62 of 64 |
| a standby acknowledges before its sync | 55 of 100 |
| the log never syncs its directory | 50 of 149 |
| a new standby counts before it is listed | 52 of 340 |
| a copied file is not synced | 52 of 477 |
| a checkpoint is not synced | 50 of 1,045 |
| any disk passes for the listed one | 41 of 1,500 |
| lag is measured on the monotonic clock | 38 of 1,500 |
| evidence on one pair is enough | 36 of 1,500 |
| a vouch's age leaves out the probe's | 33 of 1,500 |
| a standby is dropped without waiting | 30 of 1,500 |
| a restarted node is evidence by itself | 7 of 1,500 |
| a standby counts while it is being dropped | 3 of 1,500 |
| the claimant ranks logs by length | **none** of 1,500 |

The last one got through. Our guess, not tested, is that two other guards hide it: the node with the best
log claims first, and a claimant never adopts a log that is worse than its own. It needs a script.

## Choices

- **One thread, and jobs that run whole.** Interleaving real threads would find data races, at the cost
  of a scheduler under every lock. The loop owns all mutable state, so we took the cheap way. Reasoned, not tried.
- **Arenas come from the loop.** Closing a shared arena stops every thread of the JVM, which here means
  every other seed, and a killed process must have its memory freed for it. The simulated loop hands out
  confined ones. We made this change before the first run, so its gain was never measured.
- **A mapping is a copy in the caller's arena**, which later writes are copied into. It dies with the
  arena as a real one does, and needs no real file.
- **No trace unless asked.** A failed seed is run again with one. A test checks that tracing changes nothing.
- **Each seed draws a few kinds of fault.** With every kind at once a run spends its time without a
  primary. Later we added sets of faults that only do harm together, and faults aimed at the ends of a
  message in flight. We did not measure the two mixes against each other.
- **The fault model is checked against pending changes too.** A compare-and-set that has not landed may
  yet list a node whose disk we are about to roll back.

## Where the simulator was wrong

- The lag invariant first counted records. Freshness is vouched for by seq, and a `GROUP` or `MERGE`
  takes none, so 10 of 200 seeds failed for lacking a record that changes no answer. It now counts batches.
- Runs without merges stalled the merge lane of a narrow store, which rightly refused writes for good.
- A false hint of disconnection was once given to a node about itself, which no network does.
- A slow job's rare long delay reached ten minutes and outlived the faults, and looked like leaked
  checkpoints. Delays now stop at three seconds.
- The search for leftover files took an image of a kept state, and the log files of restarts with no
  write between them, for leaks. The allowance that mended this went by the checkpoint, and with it a store
  that stopped checkpointing passed 40 seeds of 40. The checkpoint must now have caught up too.
- A simulated get whose pin was revoked asked again for the same snapshot, where the server asks on the
  request's own terms. The checker rightly objected to the `too_stale` that came of it.
- The check that committed records are synced looked at a node only between tasks. A primary that finished a
  sync, sent the commit and lost power within one task seemed never to have synced. It now looks then too.
- A sync that failed just before the faults stopped ended its process just after, and nobody restarted it.
- A node that cannot create its store on a full, empty disk exits. We first counted that as a crash.

## What the later features brought

- **A primary that died as it added a field.** Moving a merge's last step off the loop made it lease files that could be gone by
  then. Dozens of CI's seeds failed at once, as did the first run of real processes. The change had gone in with only the store's own tests.
- **Ready, with nothing to serve** (one seed in 12,000). A file rotted between its copy and the install, which left the store empty
  while the node still called itself serving, until the next task. Reads got `lagging`, so no answer was wrong.
- **A dead primary reported as alive.** A node that stood aside learnt of an old change of group, took that for a sign of life, and for a
  second `GET /v1/cluster` named no node to wait for.
- **A search of an old snapshot threw**, once a field that came after it had been patched: a prefetch looked that field up in the old schema.
- **The simulator forced a recovery on a healthy cluster** (seed 11606 at `c2455d2`). A witness was mended while it waited to see whether one
  could be, and the cluster rightly refused. It now looks again.

## One seed in 100,000

At `41ff175` seeds 0 to 99,999 all passed. At `25799c8` the same seeds played other runs, and 68656 failed. Two separate faults flipped a
byte in the same key file, on two nodes that were down. The cluster recovered with those two as primary and standby. Then the scrub found
both flips, both nodes gave up their logs within two seconds, and the cluster waited for an operator, although three other nodes held a
sound copy of the one bad file. That led to [mending in place](mending-damage.md).
