# `status --wait` and the dashboard missed stopped writes

Both were leads that models had noted, and neither was shown on real processes.

**`status --wait` exited with 0 while the leader could not commit.** It went by `can_fail_over`, which is true then: the standbys could replace that leader.
It now also waits while a primary's or a builder's `trouble` says that it cannot commit or go on. `StatusCommandTest.aWaitGoesOnWhileALeaderCannotCommit` fails without that.

**The dashboard said "Serving" while a group's only standby was full.** A leader keeps to its standbys' room, and then takes only deletes. In the simulator only the standby said "is short of disk",
and the badge looked only at the leader. It is now red if all of a group's standbys say so, or if its leader cannot go on. `DashboardIT` gives it a status with such a standby.

**What is left.** "is short of disk" hides any other `trouble`, so `--wait` still passes a full leader that cannot commit. The badge infers what the leader knows, and misses two full standbys of three.
Both would go if the leader's report said whether it takes writes.

**Mended later.** A leader's "cannot commit" or "cannot go on" now comes before "is short of disk". `SmallDiskTest.aFullPrimarySaysThatItCannotCommit` fails without that. It was not run on real processes.
