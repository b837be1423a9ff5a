# The second fixes of 0.5.0: what testing them showed, and what is left

Testers, fixers and reviewers are models. Each bug has its own entry.

## Testers

On `0878da48` three testers found 16 bugs: six in the core, seven in the clients and three in the operator's tools. Two lost acknowledged writes, both by damage to logs.
The core's record had 300,350 requests under 106 faults, with one partition and three, and no lost write or wrong data outside a forced recovery.

Four testers of the fixes found 18 more: four in the shedding and the joiners, four in the floor and the share of deletes, eight in the sink's redesign, and two in fixes that were then held back.

## Fixes that are in the history, and not in the tree

| commit | for | why it is held back |
| --- | --- | --- |
| `a420a740` | `name-lookups-have-no-fallback` | Its script holds, but its own `HostNamesIT.aTakeoverNeedsNoNameServer` failed. A dead coordinator whose address another has got is shown as up. |
| `9629c3de` | `slow-coordinators-lose-quorum` | Its script holds. Its test was never seen to fail, and time ran out. |
| `5fd68837` | `returned-standby-renews-no-lease` | **With `--give-up old-machine-of-NAME` it gave two primaries and lost a write,** in 2 runs of 2. It counts on a fenced process holding the listed port, and a moved one does not. |
| `ffbbda53` | `flapping-link-gets-no-detour` | Unfinished. Its tests are in `5fd68837`. |
| `ab092c3c` | `primary-moves-to-far-zone` | The same. |

## What the fixes broke together

Each had passed the tests near it, and 200 seeds. Together they failed five scenarios, seven weakenings and five of 13,120 seeds.

- Four seeds showed real faults: [three in the commit limit](bugs/recovery-past-commit-limit.md), and [one in the mending of headers](bugs/log-file-synced-without-header.md). No tester has run those fixes.
- In seed 566 of `partitions`, a founding committed a rise of the floor that had only been logged. The checker was not told of any rise after a recovery, and now is. Synonyms have the same gap. Nobody has reviewed that.
- `GroupOfFourTest.aRollingUpgradeStallsNoWrite` once took 100.2 ms for a write, of 100 allowed. Later changes moved its timing, and its cause was [found later](bugs/write-of-100-ms-in-a-scenario.md).
- `FaultsIT` once saw writes stop for 3,139 ms after the loss of a zone, with three times more work than cores. It had passed in the run before. Its cause was not traced.
- A reviewer found two tests of recovery weakened. Both are as strict as before again.

Nobody has reviewed these changes:

- `LargeRecordTest` now lets one standby hold the uncommitted record, since a large one that only the primary has is dropped.
- Two scenarios of a lost history keep the coordinators from noting a commit, which would make seq jump.
- `ASK_ONLY_THE_NAMESAKE` also accepts a takeover in doubt as its symptom. The scenarios of four other weakenings were changed so that each is caught again.

## Leads with no test

- `copied-node-lacks-leased-snapshot`: the log is kept from the oldest snapshot on. A copy could be of that state, followed by the log.
- A recovery keeps records past a commit limit. If they fit no standby's quota, nothing commits until one is raised.
- A spent ballast was once not refilled with about 1 MiB free, so deletes stayed refused. Past the share of deletes, one unknown id refuses a whole batch unless the disk is short.
- The sink may let an older record win if a key's own timestamps go back as it moves to another partition.
- Two leaps of the epoch during a founding may strand a node. Emptying a damaged primary's group may drop rounds that were not published.
- A member writes the commit marker on its loop, and ends if that sync fails.
- `status --wait` exits with 0 while the leader cannot commit. `verify` calls a backup with misplaced listings sound.
- With a no-break space after the 13, `iPhone 13` no longer selects "iPhone 13 128 GB" in a write. `iphone 13` misses "iPhone 13,128GB".
