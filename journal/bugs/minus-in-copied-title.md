# A hyphen of ordinary writing was taken for a minus sign

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** Under the shopper's preset, `Gartentische & -stühle` ruled out the listing with that title. An id that starts with a hyphen matched nearly everything.

**Cause.** Any hyphen between a space and a letter was an operator.

**Fix.** One after `&`, `und`, `oder` or a comma is text. If the whole `q` is an operator and has the form of an id, a first search looks for that id in the scope, and decides which of two requests is run.

**Test.** Three tests of `WordsByFieldTest`, with one partition and three.

**Cost.** Such a `q` takes one more round between partitions, with a new kind of ask.

**What failed.** At first `sofa -leather, -velvet` asked for velvet, as a model found when it tested the fix. A list of minus signs now stays one. No rule on the text can tell `-leather` from an id. The census, by which partitions agree on other things, comes too late: the gatherer has read the words for scores and cursors by then.
