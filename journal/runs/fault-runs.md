# Fault runs

`bin/tessera-bench faults` starts a cluster of real processes, keeps it under writes, searches and
exports, and plays one fault after another on it. Every request and answer is recorded and
[checked](../manual-0.5.0/verification.md). The servers are the shipping ones, with their default settings.

    bin/tessera-bench faults --dir /tmp/f1 kill pause:primary handover    # needs nothing special
    sudo bin/tessera-bench faults --dir /tmp/f2                           # every fault once
    sudo bin/tessera-bench faults --dir /tmp/f3 --repeats 20 --seed 7 partition:primary

It prints a line for each fault and a table at the end, and keeps the servers' logs in `--dir`. It exits with 1 if

- any promise is broken, or the end state is not exact;
- the cluster does not heal by itself within `--heal-within` (60 s), or a node ends of its own accord;
- a fault leaves no evidence that it bit, or nothing merged.

**Healed** means that all coordinators are in a quorum, every node serves a fresh read, the group is full, and
`can_fail_over` is true. Each fault starts from that state.

## The faults

A fault is `KIND` or `KIND:TARGET`. The targets are `primary`, `standby`, `relay`, `replica` (one with no children) and
`coordinator` (their leader). A bare kind is aimed at each of `--targets`. The seed decides the writes, the order, the
victims and how long each fault lasts; it cannot repeat the machine's timing.

| kind | what is done | evidence that it bit |
| --- | --- | --- |
| `none` | Nothing, for as long as a pause. It shows the machine's noise. | |
| `kill` | SIGKILL, and a restart 0 to 3 s later. | an outage* |
| `pause` | SIGSTOP, for 1 to 3 s more than `--max-lag`, as are the four below. | an outage |
| `row` | With `--partitions`: the primary and every builder are paused, or killed and emptied. `builder` is then a target too. | new epochs |
| `partition` | All its packets to and from other servers are dropped. Clients still reach it. | packets dropped, and an outage |
| `one-way` | Only those that it sends, or in turn those that it would receive. | the same |
| `firewall` | The connections that it accepts, or in turn those that it opens. It can then speak but not hear, or the reverse. | the same |
| `slow-link` | All its traffic with other servers shares 4 Mbit/s, or 8 kbit/s for a coordinator. | packets held back |
| `wipe` | Killed, and started on an empty directory. | it logs that it starts from nothing |
| `old-disk` | Killed, and started on a copy of its directory from 1 to 5 s earlier. | an outage, and the copy lacks writes |
| `two-nodes` | The target and a standby are killed, or in turn fall silent. The target returns with an old disk, and the other with an empty one. Writes must be back in 3 s. | the same |
| `zone` | The same for the target's zone, one of three, with its coordinator. `zone:coordinator` takes both their leader and the primary. | the same |
| `flip` | One byte of its largest segment or its log is inverted while it runs. It is then asked for an export. | it logs the damage |
| `flip-at-rest` | The same while it is down. For a coordinator, in its newest snapshot. | the same; for a coordinator, an outage |
| `full-disk` | A file takes all free space, and whatever is freed. | ENOSPC, and refusals |
| `clock-jump` | Its wall clock jumps an hour forward, or in turn back, and returns after 3 s. | its JVM reports that time |
| `during-takeover` | The primary is killed. Once a node has claimed the epoch, the target is killed, or in turn paused. `primary` means the candidate. | no new primary had been logged |
| `during-copy` | A kill or pause while a merge's output is being copied. | the copy was incomplete |
| `during-export` | The node is killed while it sends an export, which must finish on another. | the response was cut |
| `handover` | A planned handover. No write may be refused without being held for 1 s. | a new epoch |
| `all-killed` | All nodes and coordinators are killed at once. | a new epoch |
| `coordinators-down` | All three are killed, for longer than their sessions last. No read may be refused. | they serve again |
| `long-pause` | A pause of ten minutes. On no other disk may live bytes per listing, or the rest, peak 25% higher in the last third than in the first. | it has to copy |

\* A new epoch for the primary, an election for a coordinator, and failed reads for any other node.

A timed fault that comes too late, or a flipped byte whose file is merged away first, is checked but not counted, and
is played again.

Before each fault a client takes an idempotency key, a token, a snapshot and a cursor. Afterwards it brings them back to
every node, and repeats the oldest key that must still be remembered, with its token.

### What they need

| kinds | means | needs |
| --- | --- | --- |
| `partition`, `one-way`, `firewall`, `slow-link` | nftables and `tc`, in a network namespace of the run's own | Linux, root, `nftables`, `iproute2` |
| `full-disk` | a tmpfs for each server, in a mount namespace of the run's own; the data is not kept | Linux, root |
| `clock-jump` | libfaketime, loaded into each server | `libfaketime` |

If one is missing the command says so and exits with 3. It never changes the machine's own network, mounts or clock.
`FaultsIT` runs fourteen of the faults in `bin/test`; it is skipped where these are missing, except in CI.

### What they do not show

- **Power loss.** A killed process loses nothing that it had written, synced or not.
- **Faults outside the [fault model](../manual-0.5.0/replication.md#what-is-not-survived).** Only one server at a time gets an old
  disk. For a coordinator with an old or empty one, the other two are then current and running.
- **A coordinator healing alone from disk trouble.** It ends when its disk is full, and the run restarts it as a supervisor
  would. If its only snapshot is damaged it refuses to start, and the run empties its directory as an operator would.
- **Early expiry in a run with `full-disk`**, where the disk limit excuses it.
- **Forced recovery**, which the checker cannot follow. `RecoveryIT` loses the whole group, and checks `waiting_for`,
  `write_lost` and the return of the lost nodes.

## Overload

    bin/tessera-bench overload --dir /tmp/o --duration 30m

256 clients send batches of 1,000 lines, and 1,024 send searches that count and facet the whole catalogue, each as fast
as it is answered. The run fails if the epoch changes, if nothing was shed or merged, or if the acknowledged batches did
not take one seq each. It keeps no history, so the content of its answers is not checked.

## Figures

| column | meaning, from the fault until the cluster has healed |
| --- | --- |
| write gap | The longest time in which no write was acknowledged. Clients send 50 batches a second to random nodes, give up on a try after 3 s, and repeat it elsewhere with its key. So 20 ms is the floor. |
| slowest write | From first try to acknowledgement, among the batches that never tried a victim. Batches and reads sent over 0.5 s before the strike are left out. |
| reads refused | Reads of the newest snapshot, with no token, that a node other than a victim refused or did not answer. |
| epochs | How many were claimed. |
| heal | Counted from the restart, the resume or the mending; for a flip in a node, from when the damage is found. It includes a JVM's start. |

Twenty runs of `bin/tessera-bench faults --seed N`, N from 1 to 20, at commit `c2455d2`: so every cell is 20 faults, given as
median / worst. The even seeds had TLS and API keys (`--secrets`). Each run had an 8-core AMD EPYC virtual machine to itself, with six
nodes, three coordinators, 50,000 listings, 2,000 updates/s, 200 reads/s and one 30-second export. Its **data was in memory** (tmpfs), so a
sync cost nothing. The [journal](../fault-runs.md) has what earlier runs found, and the [independent check](independent-check.md)
covers separate machines and real power loss. Eight of the seeds were played again at `262bb53`, after one more fix: no violation in 496
faults, and the worst gap after a kill was 0.71 s.

### Against the targets

| event | target | measured | met |
| --- | --- | --- | --- |
| any fault | no violation | none in 1,240 faults, with 516,646 batches and 2,152,020 reads checked | yes |
| primary killed | writes resume within 1 s | 0.45 / 0.59 s; the median is 0.41 without TLS and 0.50 with | yes |
| primary paused | within 2.5 s | 2.05 / 2.24 s | yes |
| primary cut off | within 2.5 s | 2.07 / 2.35 s | yes |
| any of those three | other nodes refuse no read without a token | 0 of 54,876 | yes |
| standby paused | no write waits 100 ms longer | slowest write 41 / 101 ms; with no fault, 24 / 74 ms | yes |
| relay paused | the same | 42 / 65 ms | yes |
| planned handover | writes are held, not failed | write gap 0.22 / 0.46 s | yes |
| all coordinators down | reads and writes go on | write gap 0.05 / 0.07 s; 0 of 71,588 reads refused | yes |
| an export's node killed | it finishes on another, exactly | 60 of 60 | yes |
| everything killed at once | | write gap 8.0 / 13.1 s | |
| an empty replica joins at 4M listings, 20 times | serving within 60 s | 4.9 / 8.9 s, under 10,000 updates/s | yes |
| a relay paused for 10 minutes | other disks level off | beyond live segments, 236, 239 and 276 MiB in each third; with another seed, 232, 233 and 279 | within its 25% |
| 30 minutes of overload | no needless takeover | none; 94% of write tries and 22% of searches were shed | yes |

The last three rows had such machines too, with the data on disk. The first was run with four seeds, the second with two at `e2ff2f2` and the third at
`7374211`. Checking 4M listings takes a heap of more than 8 GiB.

    TESSERA_JAVA_OPTS=-Xmx20g bin/tessera-bench faults --dir D --replicas 4 --listings 4000000 --updates 10000 --reads 100 \
        --checked 0.002 --heal-within 3m --repeats 5 wipe:replica
    bin/tessera-bench faults --dir D --checked 0.1 long-pause:relay
    bin/tessera-bench overload --dir D

**Where it falls short**

- The times hold only while the servers get CPU when they want it. On a saturated machine the write gap after losing
  the primary reached 4.3 s for a kill and 3.3 s for a pause.
- With two standbys, as in these runs, losing one during a takeover stops writes until it or the old primary is back, and reads after `--max-lag`. That
  is the [documented wait](../manual-0.5.0/replication.md#when-the-cluster-waits): 24% of reads were refused in `during-takeover:primary`
  and `:standby`.
- A 4M copy over loopback says little about a real network.

The journal has [each fault's write gap and time to heal](fault-runs-by-kind.md).
