# A delete that its `if` held to one seller kept out another seller's put

**Found by** a model that tested the remembered filters before their release. It sent `{"delete_where": {"product": "p"}, "if": {"seller": "s7"}, "version": 9}`, and then
seller s8's put of that product at version 1. The put was `stale`. 0.5.0 took it, and had it come first, the delete would have got 412.

**Cause.** Only the line's filter was remembered, in the product and in the oracle.

**Options.** Remembering nothing of a line with an `if` is what the manual says of patches. But a marketplace that guards each product's message with its seller would then get
its removed sizes back. So the filter and the `if` are remembered as one `$and`. If either is not exact, nothing is.

**Test.** `DeletedFiltersTest.aDeleteKeepsOutOnlyWhatItsIfAllows`, which failed before. Random messages now have an `if` too.
