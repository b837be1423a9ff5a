# Under analysis 3, one description stopped every seller's writes

**Found by** a tester of the fixes, a model. [The new reader of HTML](html-hides-text.md) had caused it, and it was never released.

**How it showed.** A patch set a description with one unclosed `<b>`, a style of 400 kB, and 125,000 paragraphs. All writes got 504 for the 53 s that the tester waited.

**Cause.** The standard opens the tag again in each paragraph, with its attributes. Each copy was made, and its style searched for `display: none`.

**Fix.** As soon as an element is complete it loses all attributes but whether it is hidden, so its copies have that one at most. Reading only short styles, as proposed, would have left the copying, and indexed some hidden text.

**Test.** `MarkupTest.theAttributesOfATagThatIsOpenedAgainInEachBlockAreReadOnce`.

**Cost.** None: the words are the same.

**A second way.** Another tester, a model, closed a `<b>` with a long style inside 480 blocks. The parser copies the tag for each block before it is complete, and another client's put got 504 after 10 s. Each style is now searched once,
by the identity of its string. `MarkupTest.soAreThoseOfATagThatIsClosedInsideManyBlocks` ran out of time before, and the script's put takes 0.3 s.
