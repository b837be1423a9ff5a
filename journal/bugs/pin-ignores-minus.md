# A pinned listing got past a minus sign

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `sofa -leather` showed a pinned leather sofa, while `explain` called it excluded.

**Cause.** Pins read the filters from the request a second time, and so missed the conditions that come out of `q`. The oracle did the same.

**Fix.** Pins take the query's own conditions. That includes quoted phrases: with minus signs they are the only filters that a shopper can type.

**Test.** `WordsByFieldTest.aPinnedListingObeysQuotesAndMinusSigns`, with one partition and three.
