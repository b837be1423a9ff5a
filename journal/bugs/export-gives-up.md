# An export that had found nothing lately did not move to another node

**Found by** the clients tester, a model. A `misfits` export that had been sent only cursors for longer than `readTimeout` threw `UnavailableException` as soon as its node was killed.

**Cause.** Only a listing counted as progress, so the time to find another node was measured from the last listing, and had already run out.

**Fix.** A cursor is progress too. It always is: a resumed export starts after its last cursor, so none comes twice.

**Test.** `ExportStreamTest.cursorsAloneAreProgress`.

**Cost.** None.
