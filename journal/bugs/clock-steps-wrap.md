# Six large steps of its clock gave a primary a lease without end

Found by the model tester of safety between groups.

## How it showed

A primary's wall clock fell to 1971 and was set right, six times. Cut off later with one standby, it went on answering `fresh` reads without its successor's writes.

## Cause

`ElapsedClock` adds each forward step of the wall clock, which may be a machine's sleep. Six steps of 56 years pass the 292 that a `long` of nanoseconds holds, and its readings turned negative.
`PrimaryLease` and `Standbys.haveConfirmed` compare readings directly. So do `LateRequestFilter.readmit` and the deadlines of `NodeClock`.

## Fix

The clock no longer wraps, so all those comparisons hold. A step counts for at most 366 days, which outlasts the longest limit that can be set. If the steps still add up to 140 years, the process ends, and the next starts from 0.

The first idea was to compare differences everywhere, as one does with `System.nanoTime`. That is right only for readings less than 292 years apart. Six steps *during* a cut would have revived a lease that had ended, and made a stale node's lag negative.
Counting less of a step would put the exit further off, but a long sleep could then pass for a lag within `--max-lag`.

## Tests

`ElapsedClockTest.stepsOfDecadesNeverTakeItBack` and `theProcessEndsBeforeItCouldWrap`.

## Cost

A node whose clock jumps forward by a year or more 140 times is restarted.
