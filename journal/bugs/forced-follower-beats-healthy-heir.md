# Forcing a second follower gave up a healthy heir's writes

**Found by** a model that read [what an earlier fix left](second-follower-forks.md), on real processes.

**How it showed.** One follower was promoted as planned, and acknowledged 20 sales. The other's `status` said that its source did not answer, though that and the heir both ran. The force that followed deposed the heir, and the only owner had none of the sales.

**Cause.** A source that had handed over said only that it took no writes.

**Fix.** The source and the heir both [say who owns the history](../who-may-write.md), and the follower's nodes keep that in their identities. `status` names the heir. The asked node and the primary each refuse a promotion, until `--give-up ID` names it.

**Tests.** Two scenarios of `SecondFollowerTest`, with a weakening each. In one the follower restarts behind a cut first.

**What is left.** A follower that is cut off before the promotion knows of no heir, and can be forced. So can one in the second before it next asks.
