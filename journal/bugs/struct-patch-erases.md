# A struct's unset fields erased a listing's

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** With `operation=patch` and a schema, `{"stock": 2}` removed the title and the price.

**Cause.** A struct has every field of its schema. The unset ones were sent as nulls, which a patch takes as removals.

**Fix.** A struct's top-level nulls are left out of a patch, as the Java client does for a bean.

**Test.** `RecordConverterTest.aStructKeepsItsDecimalsAndTimesAndItsUnsetFieldsEraseNothing`. Its forerunner asserted the null.

**Cost.** A struct can no longer remove a field by a patch, since Connect gives an unset field and a null alike. JSON, a map or a put can.
