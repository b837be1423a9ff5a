# `reindex` ended while another schema was in force

**Found by** the model tester of the operator's tools, in 2 runs of 2. A field was changed, and then changed back through a replica on a slow link. The second command ended at once with 0, and named snapshot 0. The re-index itself went on and was right.

**Cause.** `SchemaChange.await` polled `GET /v1/config` with no token. The replica still had the schema from before both changes, which equals the one asked for. `schema add` waits in the same way.

**Fix.** Plain reads still show the progress. Before the command says that the change is made or was given up, it reads again with `fresh`, which now [covers changes that take no seq](backup-lacks-new-limits.md).
Polling with `fresh` throughout was the first idea. A replica that is behind in the rewrites would then show no progress at all.

**Test.** `SchemaChangeTest` failed before. In the tester's script the replica stays too far behind to serve, so after a minute the command exits with 1, and says that the node lags and the cluster goes on. The script counts that as "could not run".

**Cost.** One more request.
