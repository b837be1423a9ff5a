# Replacing a builder that is slow but alive

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

**Problem.** A round waits for its last vote. In [the run of 400M](../runs/four-hundred-million.md#causes-from-the-records), a cut moved one partition's builder to a machine whose host took over half of its time.
Acknowledgements in the whole cluster then took 190 to 350 ms instead of 105 to 130, for seven minutes, though a sound standby was back within 35 s.

| option | verdict |
| --- | --- |
| The builder leaves when its own loop is late | Reasoned. It misses a slow disk or link, and fires everywhere at once under a load that all share. |
| A limit on a vote's time | Reasoned. No one limit suits both a first load and lone puts. |
| Give the role back to its former node | Reasoned. It stops writes a second time after every fault, and does nothing for a builder that becomes slow in place. |
| **The primary compares the builders, and the slow one chooses its successor** | Built, as `SlowBuilderDetector` and `SuccessorSelector`. It ends in the planned handover, so no rule of safety changes. |

## The rule

The primary times each vote, and compares the means every 5 s. A builder is slow if it takes 2.5 times as long as the median of the others, and 25 ms longer. After four such windows in a row it is asked to hand over.
We take means, not medians, of the votes: a machine that stands still in bursts casts many quick votes between them, while most writes arrive during the few slow ones.

| it could be blamed for | what prevents that |
| --- | --- |
| More lines, or larger ones | The others' times are scaled up by its excess of lines, or of bytes read and built, whichever is greater. That overstates the work, so a partition with several times the work keeps a slow builder. |
| Slow standbys, one of which would then lead | Its vote says how long it waited for them after its own sync, and that does not count. |
| A large merge or a write by filter, which a successor would begin again | Votes are not timed during a write by filter, or while a merge is over 3 s old. |
| Cold code | A new builder has six windows of grace. |
| A cause that its whole group shares | Each handover makes the next grace four times as long. So there are at most six in a day, until the partition has been sound for an hour. A new primary starts the count again. |

The builder polls its standbys, and stays if any is away. It prefers one that calls itself fit, and then the one that most often had a vote's record synced in time. A handover that fails stops writes for 5 s, so it is not tried again for an hour.

## Evidence

- `SlowBuilderTest` has a scenario for each row, and ten weakenings that they catch. With one builder's jobs thirty times as slow, the median acknowledgement more than halves, and no sale is refused or counted twice.
  The scenario for more work first throttled the builder's proposals, and passed without the rule too. Its weakening showed that.
- In 300 of the simulator's random seeds the rule never fired, since their storms are shorter than the grace. With constants that call nearly any builder slow, it fired 22 times in 200 other seeds, and all passed.
- `SlowBuilderIT` stops a real builder for 170 ms of every 210. The role must move by a handover, and the history is checked.
  It first left a cold builder 15 ms of every 135. On a crowded machine that one was replaced within seconds by an ordinary takeover, and the test failed.
  With the longer turns the role then never moved, which was the product's fault. Conditional batches take two votes, the stop fell on the first, and only the second was timed. Now both are.
- A builder must have had writes for 50 s before it can be asked, which keeps short fault tests on a crowded machine out of it.

**Not shown:** it has not run on separate machines, and the thresholds come from that one run's figures. The primary has no fellows, so a slow primary keeps its role.
