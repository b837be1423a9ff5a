# `reindex` called a change cancelled that was in force

**Found by** the third operator tester, a model. During an upgrade, under a primary of `7a438ea`, `tessera reindex --schema` exited with 1 and "someone has cancelled it", though the field had changed.

**Cause.** The request named no analysis. The primary took that for its newest, 2, and the command waited for its own, 3.

**Fix.** The command always names the analysis that it will wait for. The earlier primary refuses that, as a new one does until the formats have risen. `--analysis 2` works under both.

**Test.** `ReindexCommandTest` failed before.

**Cost.** None.
