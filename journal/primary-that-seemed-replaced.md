# A primary that only seemed replaced

**Problem.** In `partitions --seed 2366`, a former primary served reads but was never listed as a standby again. Its group stayed one member short.

**Cause.** A node that hears another run at its primary's address takes the primary to be replaced, and so unreachable. A late message from an earlier run looks the same.
The primary's next message cleared the mark, but only while it still led. After a takeover the mark stayed, and the new primary dropped that child at every tick.
The first guesses, `isLeaving` and recruiting, were wrong.

**Choice.** Any message from the marked run clears the mark, as it does for a broken connection. Clearing it at each new epoch was not tried: a run that really was replaced would then seem reachable.
Incarnations are random, so they cannot tell which run is the earlier. A late message can therefore still hasten a takeover.

**Proof.** `EarlierRunTest` delivers such a message. It fails without the change, and passes with it.
