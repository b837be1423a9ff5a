# `explain` blamed an `$and` that nobody sent

**Found by** a model, working as a tester of 0.6.0.

**How it showed.** A rule's filter hid a listing, and `failed_filters` was `["$and"]`.

**Cause.** Rules' filters went into the search as a list, without their names.

**Fix.** They go by name, and an explanation says `$rules.NAME`. No field can be called so. Whoever may search can thus learn the name of a rule that they set off.

**Test.** `RulesTest.anExplanationNamesTheRule`. It costs nothing.
