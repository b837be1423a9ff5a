# How Tessera is measured beside its peers

The method is in [docs/benchmarks.md](manual-0.5.0/benchmarks.md). Every figure here comes from a 32-core machine with a load
average of 100 to 220, from single short runs. They were enough to find mistakes and to choose between two settings. They
say nothing of any engine's speed.

## A second driver

The soak's driver uses the JDK's HTTP client and records every call for the checker. The benchmark needs 200,000 updates a
second, or 60,000 requests, so it has a driver on Netty. The soak's was not timed at those rates. Against a server that
does nothing, with the driver told that it had four processors:

| traffic | a second | driver's cores | for each CPU-second |
| --- | --- | --- | --- |
| Reference updates, by 1,000 | 893,000 | 2.84 | 314,000 |
| Long descriptions, by 1,000 | 368,000 | 1.51 | 244,000 |
| Single-listing requests with keys, 200 in flight | 32,000 | 0.99 | 32,000 |
| Searches, 64 in flight | 27,300 | 0.65 | 42,000 |

The last two left cores unused, as a closed loop does on a crowded machine; 60,000 single requests should take two cores.
We had expected to generate the traffic beforehand, and at 3 µs an update there was no need. Requests are made up on their
own threads, before they are due, so that a batch in the making never delays the timing of another's answer.

The two once had a pacer, a latency recorder and a freshness probe each, and the race against Lucene had a third recorder.
They now share one of each, in `bench.load`. Two HTTP clients remain, because one keeps every call and the other keeps none.

## Checking without holding the catalogue

| option | outcome |
| --- | --- |
| The whole oracle | Not tried. The soak's check was estimated at 15 GiB and minutes for 2M listings. |
| Choose queries first, and keep the listings that have their rarest word | Reasoned against: a common word keeps much of the catalogue, and a patch does not say what words its listing has. |
| Keep a few categories, and add a category filter to the checked searches | Reasoned against: it would never check the unfiltered plans, which are the ones timed. |
| Keep a few categories, and check the searches that are confined to them anyway | Chosen. The workload has words that only one category uses, and a test holds it to that. |

The price is that searches made only of shared words go unchecked, and those have the longest lists. The
[`market` workload](market-workload.md#checking-when-every-category-shares-its-words) needed another way.

OpenSearch and Lucene do not order concurrent batches. Routing each listing through one connection would fix the order,
but it would change the batches, and put a flash sale on a few connections. Asking OpenSearch for each item's sequence
number would make it do more work. So the listings that were raced for are written again at the end, which means that a
peer's lost update to a hot listing would go unseen.

## Mistakes in the measuring

- **A slow server made the run longer.** Counters were read a fixed number of times. With a starved replica, a 10 s window
  took 17 s. Now a second that has passed is skipped.
- **Flat out measured refusing.** With long descriptions, 48 batches in flight were more than the primary's 64 MiB, and the
  driver sent a new batch as soon as one was refused: 92% were. Now 32 are in flight, and a refused one waits 250 ms.
- **Probes queued in the driver.** To spare a stale replica a thousand polls a second, it was at first asked about one probe
  at a time. At 23 probes a second that falls behind once a search takes 43 ms. We saw freshness of 10.6 s beside
  acknowledgements of 0.7 s, and saw that OpenSearch with a full search queue would be wronged in the same way. Now each
  probe is tried at once, only the oldest is polled for, and all are tried again when one is found.
- **The peers were rebuilt at every start**, one node removing the jar from under the other. The launcher took a module
  that depends on no other for one that had not been built.
- **Memory and bytes written have traps** (reasoned). Resident memory counts mapped segments, so only anonymous memory is
  reported. `wchar` counts sockets, and `write_bytes` stays at zero on tmpfs, so Tessera counts its own writes.

## Tuning the peers

OpenSearch's settings and translation come from earlier trials at 4M listings, and were not searched again. Those trials
found that:

- `price` must be a `double`. As a `scaled_float`, a descending sort with a bounded count dropped the top hits.
- Fields from doc values beat stored fields by 10 to 20%, and `_source` filtering by 30%.
- One scored request for `best_match` is a third slower than up to two filtered ones.
- Facets with `execution_hint: map` run at 1.8 times the rate of global ordinals.
- By default a refresh waits for merges, and the next starts a whole interval later. Turning both off took median
  freshness from 1.4-3.3 s to 1.0-1.7 s.
- It needs a minute to warm up, which is why every engine gets one.

Its facet request stops at 1,001 matches, so that it also tells whether the total is exact.

For Lucene, the choice that we tried is where a patch finds the listing. At 200,000 listings, flat out on three cores:

| the listing's JSON in | updates a CPU-second | Tessera's, in the same command | bytes a listing |
| --- | --- | --- | --- |
| A binary doc values column (kept) | 9,490 | 46,400 | 675 |
| A stored field, with the default compression | 7,630 | 38,300 | 499 |

The column is 24% ahead, but Tessera's own two runs differed by 21%, so this does not separate them. We kept the column
because it cannot cost a decompression for each patch. The rest follows an earlier prototype or is reasoned: an index
sort, postings without frequencies, no compound files, a 512 MiB buffer, no more writing threads than cores, the parallel
collector, and a refresh only every second. In the prototype, at 10,000 updates a second, a refresh every 20 ms doubled the
CPU for an update, so Lucene is spared the freshness that Tessera is held to.

Not tried: changing price and stock with `updateNumericDocValue`. It would be cheaper for 70% of the reference mix, but
such a field cannot also have points, by which sorts and ranges skip.
