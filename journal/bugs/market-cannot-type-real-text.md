# The benchmark's `market` could not type real text

With titles from a file, `MarketSearches.typed` threw on a title of one letter, and cut JSON escapes and surrogate pairs in half. It worked on the escaped text, by `char`.
Only the Java API could get there, since the commands take `--text` for `shop` alone.

It now works on the code points of the plain text. It draws the same random numbers, so the made-up searches are unchanged. `ShopTest.theMarketsShoppersTypeAnyText` failed before.
