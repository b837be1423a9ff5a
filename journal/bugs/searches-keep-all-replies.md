# An idle cluster refused 32 searches with wide facets

**Found by** the model that tested the fixes of gathered reads, in four runs of four. 0.4.0 has it too, and one partition answered.

**Cause.** `GatheredRead` counted the replies of a request's finished searches until the whole request ended. It also gathered eight exact counts side by side, whose replies have no bound but their matches.

**Fix.** Replies are given back once their searches are written, when nothing refers to their gathers any more. Searches that count far go in turn, as they do on one index.

**Test.** `GatheredLimitsTest.aRequestLetsGoOfTheRepliesToItsFinishedSearches`: without the fix 24 MB were held at the 25th search. The script holds.

**Cost.** With partitions, the searches of one request take a round trip each if any counts past 10,000. That was not timed.
