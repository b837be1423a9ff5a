# Words that a browser shows were dropped from HTML

**Found by** the tester who played a new user, a model.

**How it showed.** `<< Free shipping >>` and `<送料無料>` vanished from any value with HTML. HTML5's entities were unknown, `<wbr>` parted a word, and `Plug&Play;` made plain text HTML. A comment at the 1,001st tag could hide the rest.
Numbers had no other spellings in a stretch of over 10,000 characters.

**Cause.** Lucene's `HTMLStripCharFilter` is not an HTML parser: it takes any XML name for a tag. It rescans, which is why it was fed 1,000 tags at a time. And each rule for numbers took the whole stretch through analysis again.

**Fix.** `Html` has jsoup parse the value, and walks the tree. Only a known entity is a sign of HTML. Numbers are respelt in place ([number-spellings](number-spellings.md)), so that limit is gone. It changes stored words, so it is part of analysis 3. A cluster with analysis 2 has the bug until it is re-indexed.

**Checked first.** jsoup 1.24.1 parsed each of 38 hostile patterns (unclosed tags, deep nesting, misnested formatting, foster parenting, a tag with 100,000 attributes) at 256 kB and 1 MB. The slowest megabyte took 0.5 s, and none grew faster than its
length by more than noise. But `<b><p>` repeated made 870,000 elements of a megabyte, so the tree is streamed, and each block is reduced to its text when it closes.

**Tests.** The HTML rows of `spellings-3.txt`, `MarkupTest`, and `EqualSpellingsTest.numbersAreRespeltInAStretchOfAnyLength`.

**Cost.** A new dependency, whose version is part of the format. A megabyte of hostile tags took up to 4 s to index on a very busy machine, in a heap of 400 MB. Ordinary HTML was not timed.

Of the 74 rows of `spellings-3.txt` that need no prefix, analysis 2 answers 58 wrongly; the rest guard against going too far. A checksum of the stored words of 150,000 random texts is the same as the last release's, for analysis 1 and for 2.
