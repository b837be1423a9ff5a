# A size after a slash or a hyphen was missed

**Found by** the model tester of the clients. `30x40cm` missed "Cushion cover/30*40 cm", and `30x40` missed "Blue/30x40cm".

**Cause.** From within a chain of linked parts only two neighbours are joined, so that a long code does not give every run of its parts. The slash put the size within such a chain, and a size has three parts or more.

**Fix.** Under analysis 3, a word that begins a size starts a chain of its own. That adds stored words. Analysis 3 is not released, so its number stays, and analysis 2 keeps the bug until it is re-indexed.

**Tests.** Eight lines of `spellings-3.txt`. Only three failed before, since the others were rescued by the guesses that a search makes when nothing matches. The script keeps those guesses off, and holds.
A ninth line, that `20x40` does not find "20x30cm/30x40cm", was wrong for the same reason, and was dropped.

**Cost.** A few more words for each such size.
