# Splitting what every feature passes through

**The problem.** A review of 0.5.0's design, by a model, found that every planned feature would edit the same few files. `Store` had 1,033 lines and about 90 public methods, and `Node` 752 lines. `store.write` had 72 files, any of which could use any other. The API's contract was tested only with one partition. Behaviour, stored bytes and the wire were not to change.

[An earlier split](unreleased/one-mechanism.md) of `Store` was never released. Its commit no longer applied, so only its ideas, `Timeouts` and `Ballast` were taken.

## What changed

| was | lines | is now |
| --- | --- | --- |
| `store.write` | 72 files | Seven layers: batches and outcomes, `version`, `flush`, `bulk`, `queue`, `round`, `epoch` |
| `Store` | 1,033 | `Store` (306 lines, 21 public methods), `Recoverer` 351, `StoreLog` 211, `Images` 129, `StoreIdentity` 106, `DiskHealth` 72, `StoreRounds` 68. They share a `CurrentLog`. |
| `Node` | 752 | `Node` 355, which changes roles; `MessageRouter` 224, `NodeParts` 169, `NodeReporter` 118 |
| `Message` | 642 | `Message` 88, and eleven topics of 17 to 148 lines |
| `LogFile` | 629 | `LogFile` 384, `LogFrames` 208, `LogHeader` 115 |
| `DiskSpace`, `SnapshotRegistry` | 589, 578 | 533 and `Ballast`; 522 and `PinnedSnapshot` |
| Timeouts related only by comments | | 40 constants come from `Timeouts`, which checks their order. All held as they were. Six are new to it: the forwarder's and those of the status. |

`ClassSizeTest` refuses a class of the product of over 600 lines.

## The choices

**Four packages of writes were not enough.** The review named flushes, rounds, bulk writes and versions. But the queue holds bulk tasks, and the bulk scheduler uses the queue; the writers use rounds, and rounds use the queue. With `queue` and `epoch` as layers of their own, only two methods had to move to break the last cycles: the limit on indexing a batch, and the work of applying a line.

**The batch stayed at the bottom, under the old name.** The writers could have kept `store.write`, as the way in. Then 174 imports of `Batch` and `WriteOutcome` would have changed. This way seven files outside the package did. The price of any such split is that about 240 declarations became public. `PackagesTest` now holds the layers apart, which nothing did before.

**`Store` has no forwarding methods.** Keeping `store.last()` beside `store.log().last()` would have spared some 160 files, and left the 90 methods. The earlier split kept the log and the identity in `Store`, at 470 lines and 48 public methods.

**`Node` kept its changes of role, and gave up its wiring.** The other way round needs late binding, since the parts are built with the transitions, and the transitions use the parts.

**Every message moved, not only the four topics that have one receiver.** That smaller split was scripted first. But once a sealed interface has a subtype in another file, it must list all of them, which would have been some 40 names to keep in step by hand. With eleven topics it lists eleven. Requests of operators, backups and rounds are now routed by topic.

**One cluster of each layout for each class of tests.** `InBothLayouts` is a parameterized class. Clusters that all classes share would save their starts, but CI gives each class its own JVM and network namespace, and a test that changes the schema would disturb the others. A test that needs no cluster of its own belongs in `ApiContractIT`, and then costs no start.

## How we know that nothing moved

The moves were made by scripts, from the references that `javac` resolves, so they could be made again as other work landed.

| check | result |
| --- | --- |
| Fingerprints of seeds 0 to 99 of `cluster`, `partitions` and `store` | Equal before and after the packages; across the five commits from `Store` to `Message`; and across the ballast and the pin |
| A sample frame of each of the 67 messages | The same bytes before and after |
| All weakenings, played after the split of `Message` | All caught but two, neither for the split (below). Those of `SnapshotRegistry` were played again later. |

The simulator drew kinds of message from a list sorted by their full class names. The topics would have changed that order, and with it every run. It now sorts by the simple name, which gives the old order.

## What it found

- **Nothing in the product.** The contract's 13 tests, the random requests against the oracle, and the generated TypeScript client all passed with three partitions at the first try. We had expected some difference. Only what describes the layout needed a second expectation: the roles, and a node's count of listings.
- **`FLOOR_NOT_LOGGED` was no longer caught.** It edited the positional encoding of `CONFIG`, which log format 6 does not use. Its text still matched, so only playing it showed that. It now edits the encoding by name.
- **One weakening had outlived its rule,** which kept nodes of 0.4.0 out of a new cluster. It is deleted.

## What was left

- `UnionPostings`, `Candidate` and `Connection` are within 40 lines of the limit. Each was being changed at the time.
- The tests of faults, proxies and files that run with one partition still do. They name its nodes and files.
