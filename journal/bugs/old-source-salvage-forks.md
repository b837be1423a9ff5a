# An old source that gave up an early record became a second owner

**Found by** a model that read what [the last guard](follower-without-source-forks.md) left untried, on real processes, twice in two runs.

**How it showed.** East handed over to west. East then lost its coordinators, and `init --cluster-id` was repeated without `--follow`. A record from before the promotion was damaged on both its nodes, and `recover` advised giving it up. East then acknowledged writes under the shared id.
A follower that gave up its whole catalogue became an owner in the same way.

**Cause.** The refusal asked the coordinators' record and what was left of the log. Both had lost the fact.

**Fix.** [Each node's identity keeps it](../who-may-write.md), and reports it to the node that runs the recovery. If even the identities are old, the heir tells the cluster within a second, before its first write, and it is deposed.

**Tests.** Three scenarios of `FollowerRecoveryTest`. Each fails under a weakening that puts the old rule back.

**Cost.** Two syncs of `identity` for each promotion.
