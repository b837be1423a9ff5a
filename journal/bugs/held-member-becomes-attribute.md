# A held value of a stored member comes back from an export as the attribute

**Found by** the model that [gave attributes their versions](dotted-patch.md), and left as a known cost.

It takes a member that is really named `specs.colour`, and a versioned patch of it while the listing is absent.

**Cause.** The row marks such a value with a leading space, which JSON ignores, so the export lost the mark.

**Fix.** Where the value could pass for an attribute's, the export wraps it as `{"$stored": VALUE}`, and `restore` unwraps it. A further member of `versions` would read better, but 0.6.0's Java client refuses those.

**Test.** `AttributeWritesTest.aHeldValueOfSuchAMemberIsStillThatAfterAnExport`.
