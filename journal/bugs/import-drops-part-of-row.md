# An import dropped part of a row without a word

**Found by** the clients tester, a model. A later export went over an earlier one. Its new prices had versions and applied. Its stock had been changed by `add`, which takes none, and did not. The exit status was 0.

**Cause.** The cluster calls a line stale only if it is newer in nothing, and the import knew no more than that. Its guard looked only at rows whose versions were all equal, and `--replace` has no guard.

**Fix.** Once a row with versions is written, `UnappliedFields` compares it with its listing, field by field. Another value with a later version counts the row as applied in part. Another value with the same version lists it, with the field and the remedy.

**Options.** Letting the row win a tie would undo the target's own `add`s, and nothing tells which side is newer. Widening the guard would refuse a whole file for one sale, and miss `--replace`.
A new list in the cluster's answer would change the protocol and the remembered answers. Reading before the write would miss the file's own earlier rows for that id.

The tester's lead, an export with both `fields` and `versions`, stays as it is. `tessera export` never writes that. Over HTTP it is how a program lists ids with their versions, and restoring such a line is a put of just those fields, as documented.
A later import of the whole listing is now listed for the fields that it could not add.

**Test.** `UnappliedFieldsTest`. Five of its six cases failed before.

**Cost.** Into a cluster that has listings or versions, each row with versions is read back, in look-ups of up to 1,000.
