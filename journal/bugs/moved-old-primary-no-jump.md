# moved-old-primary-no-jump

**Found by** a model, testing [the fix for old disks](old-disks-lose-write.md).

**How it showed.** The primary returned with a plainly old disk, at another address. Seq did not jump, and a lost write's was issued again.

**Cause.** The quorum knew that member by its name, and the test for doubt looked for its address.

**Fix.** Both go by name. If a copy answers beside the original, the better log counts, so a stale copy alone causes no jump.

**Test.** `LastCopyTest.norIfThatPrimaryHasAnotherAddress`, which fails under `NO_DOUBT_FOR_A_MOVED_PRIMARY`. The tester's script holds. It costs nothing further.
