# A node that was once short of disk was passed over for a whole minute

**Found by** the simulator's `cluster` seed 1339, in the whole check of `5095f562`. It costs tolerance, and no write or answer.

**How it showed.** Five nodes lay in two zones. One of the smaller zone's two was short of disk, lost its place as a standby, and moved down the relay tree.
It had room again ten seconds later. A minute after the storm the group still had three members in one zone, and the status rightly said that it could not lose that zone.

**Cause.** A primary hears only its children's room. `ChildDiskSpace` took one that had moved on to be short for a minute, and so never called it in to ask. That is all the time that a cluster is given to heal.

**Fix.** It remembers for 30 s, as `StandbySelector` does for a slow node. A node that stays full is now called in twice as often, reports that it is short, and is not chosen.
Passing each node's room up the tree would need no timer, but a new member in every report.

**Test.** The seed, which is in the suite's range and failed before. The checker's patience is unchanged. There is no scenario of its own, so a change to the draws will lose the case.
