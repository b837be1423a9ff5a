# A takeover in doubt waited for a member that could not reach the coordinators

**Found by** the model that tested the core. Three nodes restart, one with an empty disk, and another is cut from the coordinators alone. Nothing served until the cut ended. A replica in that place stopped serving.

**Cause.** An epoch that leaps was believed only from the coordinators, since an old release's restore leaps under the same cluster id. Since this release an ordinary takeover in doubt leaps too.

**Fix.** Such a claim always follows a plain one by the same process. So a node believes a leap from the very process whose claim it is under. A restore's nodes are other processes, and are ignored as before.

**Test.** The three cases of `LeapWithoutCoordinatorsTest` failed before.

**What it does not cover.** A node that misses the first claim, as a paused replica does, still needs the coordinators to rejoin.

**Cost.** None.
