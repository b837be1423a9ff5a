# Dropping a column deleted a live listing

**Found by** a tester of the clients, a model.

**How it showed.** An export had a delete without a version, and a versioned patch of `stock` before it. The listing was put again, and `import --map stock=` deleted it.

**Cause.** With no patch left, `Versions` wrote a plain delete, without the precondition that the listing is absent.

**Fix.** A restored delete has either a version or that precondition.

**Test.** `ExportsTest.aDeleteWithoutAVersionRemovesNothingThoughItsFieldsAreDropped`, which failed before. The tester's script holds.

**Cost.** None.
