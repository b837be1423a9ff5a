# An export and a delete forgot fields that tied

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 2 runs of 2.

**How it showed.** Both ways took lines with origins over HTTP, and no Kafka worker.

- A patch with no origin had the version of a feed's puts. The original cluster kept the patched field, while one imported from it took the next record's.
- A record's patch tied with a delete that had no origin. After a put with no version, a repeat of the record was applied again.

**Cause.** Before origins, a field with the whole listing's version made no difference. So `FieldVersions.toJson` left it out, and `afterDelete` dropped it.

**Fix.** Both keep it where a feed's record takes part in the tie.

**Test.** `FieldVersionsTest.anExportCarriesAPatchThatTiesWithARecord` and `aDeleteThatTiesWithARecordDoesNotForgetIt`. The tester's script was not rerun.

**Cost.** None is recorded.
