# Direct clients were refused as if they were proxies

**Found by** the model tester of the fixes for proxies, in the day that the fault was made. It was never released.

**How it showed.** With no proxy anywhere, AsyncHttpClient, Armeria, Vert.x, PHP's streams and aiohttp got a 400 that blamed one.

**Cause.** A fix guessed at HAProxy and nginx from the case and order of headers. It had been checked against five clients.

**Fix.** The guess is undone, since it cannot be made right: see [HAProxy](late-through-haproxy.md) and [nginx](proxy-repeats-write.md). Only HTTP/1.0 and headers that name a proxy count.
That also settles the same tester's `haproxy-close-hides-mark`, which is the open bug again, and `changelog-misleads-haproxy-users`.

**Test.** `ProxiedTest.clientsOwnHeadsAreNotTakenForAProxys` has three such heads, and failed with each before. The tester's script holds.

**Cost.** The three known issues about proxies are as wide as they were.

**A wrong guess.** The same build failed `GrowthIT` and `BenchmarkIT` with a batch that was refused 1,200 times, and `FaultsIT` with 82 batches in all. That was first blamed on the new ledger of heap. By reading, the benchmark's own client writes such a head.
All three passed once both this and the ledger's starvation were mended, so which cause failed `FaultsIT` was not shown.
