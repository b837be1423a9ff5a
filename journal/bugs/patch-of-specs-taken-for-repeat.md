# A record of a whole field of attributes is taken for a repeat

**Found by** a model that tested the Kafka sink of 0.6.0.

Three records of one version set `specs` to red, `specs.colour` to blue, and `specs` to red. The listing stayed blue.

**Cause.** The third had the checksum of the field's own stamp, so `FieldVersions.passedBy` took it for a producer's repeat. Only for a put did it ask whether a part had changed in between.

**Fix.** It asks that of a field's attributes too.

**Test.** `AttributeWritesTest.aRecordOfTheWholeFieldIsNoRepeatAfterOneOfAnAttribute`.
