# The manual overstated the largest batch of prose

**Found by** the model tester of the limits. English text got a clean `too_large` from 9 MiB with a heap of 512 MiB, and from 18 MiB with 1 GiB. The manual said that 10 and 20 fit.

**Cause.** The table assumed that indexing is reckoned at 17 times the text's size. For English, with its short words, it is about 20.

**What was done.** The table has the measured sizes. The reckoning was left, since it is what keeps the heap safe. No code changed, so there is no test.
