# Under analysis 3, misnested HTML lost words

**Found by** a tester of the fixes, a model. [The new reader of HTML](html-hides-text.md) had caused it, and it was never released.

**How it showed.** `<font><span><ul><li>Oak</font> walnut` was not found by `walnut`. Of 319,688 random soups of tags, 730 differed from a whole parse.

**Cause.** To bound the tree, each block was reduced to its text as soon as the parser reported it. The parser also reports blocks that it only moves, or whose children are still open. Later text went into children that had been cut off.

**Fix.** A block is reduced only once 1,000 later blocks have been reported, and not if the latest element lies within it. An ordinary description is therefore never reduced at all. The parser does not show which elements are open,
so for longer ones this is an inference.

**Tests.** `MarkupTest.misnestedTagsLoseNoText` has four cases, alone and amid 6,000 blocks. All failed before. The tester's script holds.

**Cost.** Up to 1,000 blocks stay whole while a text is read. Not measured.
