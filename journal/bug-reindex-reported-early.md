# `reindex` ended while another schema was in force

**Open. No fix has been tried.**

**Found by** the model tester of the operator's tools, in 2 runs of 2. A field was changed, and then changed back through a replica on a slow link. The second command ended at once with 0, and named snapshot 0. The re-index itself went on and was right.

**Cause.** `SchemaChange.await` polls `GET /v1/config` with no token. The replica still had the schema from before both changes, which equals the one asked for.

**To try.** Poll with the token that the request returned, which is at least that of the first change.
