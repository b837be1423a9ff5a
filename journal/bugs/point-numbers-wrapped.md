# A point whose numbers MongoDB had wrapped was refused

**Found by** reading: the import takes `{"$numberDouble": "52.52"}` for a price. `[{"$numberDouble": "52.52"}, {"$numberDouble": "13.4"}]` refused the whole file,
with the wrong advice `--unwrap place`, since a list of objects looks like a list of listings.

**Cause.** `FieldMapping.plain` unwrapped only a field's whole value. A canonical export wraps every number and id where it stands.

**Fix.** It unwraps the elements of lists and the values of attributes too, which had the same fault. A wrapped degree is a JSON number, so `--decimal comma` does not misread it.
Members outside the schema stay as they are.

**Test.** `PointsTest` and `ErasuresTest`, six cases, which failed before.
