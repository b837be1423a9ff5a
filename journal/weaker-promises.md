# The 13 promises that 0.4.0 made weaker

A model listed them by comparing the manuals of 0.3.0 and 0.4.0. Each is restored if it took the place of a fix, and kept if the change was itself the fix.

| | what 0.4.0 changed | verdict |
| --- | --- | --- |
| 1 | A snapshot is readable only on the nodes that had it. | It stood for a fix. See [that bug](bugs/copied-node-lacks-leased-snapshot.md). |
| 2 | Writes stop 30 s after the coordinators and a standby are lost. | Kept. [The lease](primary-lease.md) is what lets `recover` stop a primary that it cannot reach. Without it both acknowledged writes. |
| 3 | Two old disks of four can lose a write. A sleeping primary is excepted. | [Restored](bugs/old-disks-lose-write.md): every copy must now be gone. The exception stays, since no lease can bind a machine whose clocks both stand still. |
| 4 | `recover` gives up what a cut-off group acknowledged in its first 30 s. | Kept. Before the lease there was no bound at all, and a command that goes on without those nodes cannot have what only they hold. |
| 5 | `recover` needs a member at its old address, or the cluster's id changes. | Kept. Only a member can fence the old primary. A group that may still be at work [must not share its id](new-cluster-ids.md). |
| 6 | A restore is another cluster. | Kept. Two restores of one backup cannot know of each other, and [gave the same seqs under one id](new-cluster-ids.md). |
| 7 | Only the disk bounds remembered deletes. | The bound is [restored](bugs/default-deletes-fill-disk.md), as a share of the disk. They still do not expire, since that [revived deleted listings](version-floor.md). |
| 8 | `add` with a version, and bare `PUT`s and `DELETE`s, are refused. | Kept. A late amount was dropped, and proxies [repeated](bugs/proxy-repeats-write.md) or [redirected](bugs/proxy-rewrites-id.md) such writes. |
| 9 | A late write through HAProxy became a limit. | It is [a known issue again](bugs/late-through-haproxy.md). |
| 10 | Only the last release upgrades a node at a time. | Kept. [Older nodes](oldest-supported-release.md) do not keep the rules that the fixes rest on. Their data still opens. |
| 11 | A lower lag limit is pending at first. | Kept. [A cut-off replica](bugs/lowered-lag-limit.md) cannot learn of it, so the old promise was untrue. |
| 12 | A lost partition stops all reads, and all writes after `--max-lag`. | Kept. It takes nothing from a cluster of one partition. A page without one partition would be of no snapshot. Writes [stopped sooner](bugs/window-closes-before-max-lag.md), which is fixed. |
| 13 | The Java client holds writes while one is in doubt. Long highlights and doubtful rows are refused. | Kept. A write in doubt [landed on later ones](settle.md), such highlights [timed out](bugs/highlights-time-out.md), and such rows were stored with wrong values. |

## The 16 disagreements

Each was read again in the manual of 0.5.0.

- The required rates and sizes that are missed have a section of the README. The required second, the unconditional failover, the two outcomes of a token and the prefix of acknowledged writes are each qualified in the list of promises, which now names the partitions too.
- The sentences on the default analysis, rates of keys, ports, seqs of limits, old disks, a lost record and the release of the figures are corrected.
- Old snapshots are given up in two stages, of which only the second takes those in use.
- An unanswered write lands after later ones only if it was held up on its way. An answer is the same for any number of partitions unless a limit refuses it. The manual now says both.
