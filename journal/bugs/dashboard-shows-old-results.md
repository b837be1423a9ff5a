# The dashboard showed parts of earlier searches

**Found by** the dashboard tester, a model, in Chromium.

**How it showed.** A failed search kept the last one's facets and was never tried again. Next repeated hits once the snapshot had expired, and a double click went past the last page. The total ignored the grouping.
A refused Remove's message came back under other trouble. The box was dead on a page opened while its node did not serve.

**Cause.** Each part of the results was redrawn only if the answer had it, and any refusal of an old snapshot was answered by asking the newest for the same offset.

**Fix.** One function draws all the results, from an answer or from none; a search that fails, or takes 0.5 s, leaves only the ticks. The poll tries a failed search again, and follows the schema.
An expired snapshot goes back to the first page and says so. Next is off while a search runs. The note of a removal lasts while that node is missing, a restart clears the rates, a page that
returns from the background says that it is asking, and a key may be typed with "Bearer".

**Tests.** `DashboardIT` has a failed search and its recovery, an expired page, and the grouped total; all three fail on the old page. The smaller changes have no test.

**Cost.** One more request a second for each open page.
