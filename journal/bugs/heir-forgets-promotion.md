# An heir that lost its promotion left two clusters that followed each other

**Found by** a model testing the operator's tools, on real processes, twice in two runs. [The design](../followers.md) had admitted it in one line.

**How it showed.** A follower was promoted while one standby was paused, and then lost its other two machines. After `recover`, its log was from before the fence. Both clusters followed, and refused reads and writes for good.

**Cause.** A `TAKE` needs the fence, and a source that has released ships nothing. The model has it ship up to the fence, which was never built.

**Fix.** The heir *returns* the writes. The old owner's answer to its question carries the release. If the heir lacks that fence, it records a release of the next timeline, and never takes the lost one. The old owner hears that, and takes over with all that it had copied. The id stays, seq jumps, and the heir copies an image.

- No lost token has an epoch above the fence's plus the heir's own. The return names that sum, and the old owner leaps past it and adds its own epoch. So it issues nothing twice even if it loses this `TAKE` too.
- Neither acts while another cluster of the history is silent, or is known as a later owner. The heir may have handed over again, and lost its coordinators too.
- An old owner without a whole state offers no release, so the heir keeps its own state and can still be forced.

| option, weighed on paper | why not |
| --- | --- |
| Ship the log up to the fence | The old owner has soon reclaimed it. And the heir would drop the writes that the old owner had copied from it. |
| Log the return, as other releases are | The heir would be a follower that is still copying, which cannot be forced. Only the record is needed, since a successor reads that. |

**Tests.** Three scenarios of `FollowerRecoveryTest`, each with a weakening, and one of `OtherLayoutTest` in four layouts. **The Spin models lack this step.**
