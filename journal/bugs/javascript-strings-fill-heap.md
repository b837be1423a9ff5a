# An export of 40 MB ended a Node.js of 1 GiB

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** Text that the client returned took 32 bytes a character. 1,000 large listings were enough even when they were only counted.

**Cause.** `lossless-json` builds a string one character at a time, and V8 keeps the chain. An export also held back all listings until the next cursor.

**Fix.** `JSON.parse` reads everything, after long numbers have been put in quotes, and the package has no dependency now. In both new clients an export gives each listing at once, and after a failure passes over the ids that it has given since the last cursor. A timer renews its pin, so a busy reader no longer loses its snapshot when a node dies.

**Not taken.** Keeping the library for answers with 16 digits, and flattening its strings afterwards: scores have that many, and a page of 60 MB would still take 2 GB for a moment.

**Test.** `values.mjs` measures the heap. `ClientReadsIT.noListingIsHeldBack…` failed for both clients. The tester's 20,000 listings now take 60 MB.

**Cost.** A page of 20 hits decodes in 18 µs against 127. One with 20 vectors of 17-digit numbers takes 3.4 ms against 1.6, since each is checked.
