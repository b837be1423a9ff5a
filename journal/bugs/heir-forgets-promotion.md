# An heir that lost its promotion left two clusters that followed each other

**Open.** The fix below was built, lost writes in the hands of another tester, and was [taken out again](#why-it-was-taken-out).

**Found by** a model testing the operator's tools, on real processes, twice in two runs. [The design](../followers.md) had admitted it in one line.

**How it showed.** A follower was promoted while one standby was paused, and then lost its other two machines. After `recover`, its log was from before the fence. Both clusters followed, and refused reads and writes for good.

**Cause.** A `TAKE` needs the fence, and a source that has released ships nothing. The model has it ship up to the fence, which was never built.

**The fix that failed.** The heir *returns* the writes. The old owner's answer to its question carries the release. If the heir lacks that fence, it records a release of the next timeline, and never takes the lost one. The old owner hears that, and takes over with all that it had copied. The id stays, seq jumps, and the heir copies an image.

- No lost token has an epoch above the fence's plus the heir's own. The return names that sum, and the old owner leaps past it and adds its own epoch. So it issues nothing twice even if it loses this `TAKE` too.
- Neither acts while another cluster of the history is silent, or is known as a later owner. The heir may have handed over again, and lost its coordinators too.
- An old owner without a whole state offers no release, so the heir keeps its own state and can still be forced.

| option, weighed on paper | why not |
| --- | --- |
| Ship the log up to the fence | The old owner has soon reclaimed it. And the heir would drop the writes that the old owner had copied from it. |
| Log the return, as other releases are | The heir would be a follower that is still copying, which cannot be forced. Only the record is needed, since a successor reads that. |

**Tests.** Three scenarios of `FollowerRecoveryTest`, each with a weakening, and one of `OtherLayoutTest` in four layouts. **The Spin models lack this step.**

## Why it was taken out

Another model tested it on real processes, and called the find `forced-after-return-loses-all`. In three runs of three the forced owner became a follower again, and in one of them it lost writes. The heir returned the writes, the old source was cut off before the heir had copied its image, and the heir was promoted by force. At its next change of primary it became a follower of the old source again, and the five writes that it had acknowledged were gone, with no error.

The return was recorded with a timeline two above the heir's log, a force goes up by one, and `LogTail.isBefore` compares only timelines. So the next `Lead` took the forced owner for a log that had lost its release. By reading, any takeover during that copy also left the heir unable to be forced.

That comparison is easy to mend. But the bug that the return cures is an outage, which `promote --accept-data-loss` ends, and the return is a third way to become the owner that no model has checked. We had landed it on four scenarios. **Model it in Spin first,** with forced promotions, takeovers and old disks on both sides, and then take the code from the commit "Have an heir that lost its promotion return the writes".

`known-issues/run heir-forgets-promotion` shows the outage, and is expected to fail. There it comes about with no `recover`, from one old disk and two empty ones.
