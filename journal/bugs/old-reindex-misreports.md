# The last release's `reindex` reported a change that had only begun

**Found by** the tester of the operator's tools, a model. Against an upgraded cluster, the `reindex` of `7a438ea` began a move to analysis 3 and at once reported it in force. Later its `export` and `search` refused the schema.

**Cause.** That command names no analysis, which means the newest. It then waits for the newest that it knows itself, which already holds. Its other commands parse the schema, and know no analysis 3.

**Fix.** The changelog names all five commands, and says to replace them before a re-index. This release's command always names its analysis, so a later cluster cannot mislead it so.
The server is unchanged: it cannot tell that command from any other client, to which both releases' manuals promise the newest analysis.

**Test.** None, since no code changed. **Cost.** None.
