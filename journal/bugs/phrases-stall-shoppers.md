# Searches with many phrases made all shoppers wait

**Found** by a model that tested 0.4.0. Ten searches a second, each with 544 phrases of 200 characters, raised the median shopper's wait to 4 or 5 s.

**Cause.** `ParsePolicy` counted the characters of `q`, but not those of `words` and `phrase`, so an event loop analysed 100,000 of them before it found the search heavy.
It also judged each of a request's 32 searches alone.

**Fix.** It counts all analysed text, all other text and all values, over the whole request. Each further search adds a twentieth to the limits, so 32 ordinary ones stay light.

**Test.** `SearchSchedulingTest.textIsCountedWhereverItStandsInTheRequest`.

**Cost.** A request of 32 searches is heavy with over 2,550 characters of words or 5,100 values in all.
