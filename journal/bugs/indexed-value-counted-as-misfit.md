# `schema add` counted an indexed value as a misfit

**Found by** the operator tester, a model.

**How it showed.** A listing held `1e-99999999999`, which only an earlier release takes. A new number field indexes that, and the command counted it as not indexed.

**Cause.** The command asked whether a write could give the listing. A write has further checks, such as that of an exponent's range.

**Fix.** It asks the check that decides what is indexed, `LineReader.check`, about that one value.

**Test.** `MisfitsTest`.

**Cost.** None.
