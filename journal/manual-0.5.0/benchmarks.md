# Benchmarks

`bin/tessera-bench` measures Tessera on one machine or many, alone or in turn with a peer or another build. It needs Linux and
`taskset`, checks a sample of the answers, and exits with 1 if any is wrong.

| command | measures |
| --- | --- |
| [`capacity`](#a-replicas-capacity) | The searches a second that a replica holds beside a stream of updates |
| [`run`](#set-rates-and-peers) | Latency, freshness and cost at set rates or flat out, here or [on other machines](#on-other-machines) |
| [`compare`](#set-rates-and-peers) | The same, in turn with OpenSearch, Lucene or another checkout |
| [`aged`](#the-engine-alone) | Each class of search in one process, without HTTP |
| `workload` | Nothing: it prints a [workload](#workloads)'s listings, writes or queries as NDJSON, or its schema |

[Performance](../runs/performance-0.2.0.md) has the results.

## Commands

A command that starts a cluster divides the cores that it may use, so `taskset` chooses them. The primary gets the first 6, each
replica the next 4, and the driver and the coordinators the last 6. If there are too few, the replicas share, and the table says
`shared`. Tessera's one replica is its standby. Each run has new processes and an empty directory under `--scratch`, and each round has a new seed, so nothing is replayed.

The table gives each figure's median, then every run. Runs with the same settings in one `--out` are shown together, so three
commands with `--runs 1` give the same table as one with `--runs 3`.

| in `--out` | holds |
| --- | --- |
| `table.txt`, `plot.svg` | Every figure, and the runs second by second |
| `NAME-RUN.csv` | Each second's rates, latency and freshness |
| `NAME-RUN-minutes.csv` | Each minute's rates, percentiles of what was served, misses, cores by role, and the worst partition's merge debt |
| `NAME-RUN-incidents.csv` | By the wall clock: each gap of 0.5 s in a partition's acknowledgements, and each second's failed requests by cause |
| `NAME-RUN-nodes.csv` | Each second's CPU, bytes received, segments and search p99, for each node |
| `runs.jsonl`, `logs/` | Every counter, and the servers' logs |

### A replica's capacity

    bin/tessera-bench capacity                                          # about 7 minutes
    bin/tessera-bench capacity --home . --home OTHER_BUILD --runs 3     # by turns
    bin/tessera-bench capacity --listings 1000000 --age 30s --warm-up 10s --duration 10s --phases flat

It loads 4M listings, and sends 60,000 updates a second for 90 s (`--age`) so that the segments reach their steady state. A few
searches run meanwhile, and then 30 s of them flat out (`--warm-up`), for the JIT compiler. Each phase is then measured for 20 s
(`--duration`), without swells or rushes. The table's rows are named after the phases.

| `--phases` | traffic | gives |
| --- | --- | --- |
| `flat` | Searches flat out, beside the updates | Searches a second for each core |
| `held` | Five rates (`--tries`), by bisection below the flat-out rate | The highest with a p99 within 20 ms, and an acknowledgement p99 within 1 s |
| `half` | Half the held rate, or `--searches` if there is none | p50, p99 and p99.9 |
| `idle` | Searches flat out, with no updates | What the updates cost a replica |
| `top`, only if named | Updates flat out, with no searches | The primary's top rate |

The rows named `light` are from the last third of the ageing. `--stay 2m` keeps the updates and `--searches` going for a profiler,
and the first line of the output has the pids.

### A shop's results pages

    bin/tessera-bench capacity --workload shop --warm-up 90s --duration 60s --phases flat,held
    bin/tessera-bench run --workload shop --updates 60000 --searches 1000 --steady --warm-up 120s

These send the [`shop`](#shop) workload. If `replica JIT cores` is over 0.1, the compiler had not settled, so warm up for longer.
The [check](#a-shops-answers) then takes some minutes more.

| to | add |
| --- | --- |
| Take turns with 0.3.0 | `--home . --home UNPACKED_RELEASE --runs 3`, to `capacity` |
| Use your own listings' text | `--text FILE`: CSV in UTF-8, whose header has `title`, and perhaps `description` and `category` |
| Use your own queries, for half the searches | `--queries FILE`: one on each line, the most popular first |

Listings take the file's rows in turn. Once each row is used, a title is the start of its row's and the end of another's in the same category.
A description is an excerpt of its row's, of about 32 words. The other fields are made up.

### Set rates and peers

By default a run loads 4M listings, warms up under its traffic for 60 s, and is measured for 90 s. `compare` makes three runs of each engine, alternately.

| to measure | `bin/tessera-bench ...` |
| --- | --- |
| Top rate of updates, first load and index size, beside OpenSearch | `compare --against opensearch` |
| Updates per CPU-second, beside Lucene | `compare --against lucene --workload reference` |
| Top rate of searches under writes | `compare --against opensearch --updates 10000 --searches max --steady` |
| The same for each class of search | add `--features 'keywords\|filtered\|sorted\|faceted\|typing\|category\|shop\|paged\|count\|get'` |
| Searches beside two paced exports | `run --updates 60000 --searches 8000 --exports 2` |
| Searches beside eight heavy ones | `run --updates 10000 --searches 8000 --heavy 8` |
| Acknowledgement, freshness, a replica's cores and bytes shipped | `run --updates 60000 --steady --duration 10m` |
| A variant | `run --updates 60000 --replicas 2 --variant relist` |
| Single-listing requests | `run --updates 60000 --replicas 2 --batch 1` |
| Overload | `run --updates RATE`, at twice the top rate |
| A change of code | `compare --against-checkout DIR` |
| A change of tuning | `compare --against-checkout . --against-java-options=-Dtessera.tuning.mergeWidth=4` |

### On other machines

Start a [new cluster](commands.md#a-cluster-across-machines), and name any of its nodes. With several drivers, give all
the same workload, `--listings`, `--seed` and times. Rates are for each driver. Slice 0 loads the catalogue, and the others start
when it is searchable, so their swells coincide.

    bin/tessera-bench run --to h4:7400 --slices 2 --slice 0 --updates 60000 --searches 10000 --exports 2
    bin/tessera-bench run --to h4:7400 --slices 2 --slice 1 --updates 0 --searches 35000

Each driver reports its own rates and times. Figures per update or per search divide the cluster's counters by one
driver's requests, so they hold only for a driver that sends all of that kind. A driver sends searches only to nodes that say they are ready, in turn or, with `--balance LEAST_REQUESTS`, to the less busy of two. With `--alone`, a driver sends its searches
to the named node and no other, which is how to overload one replica.

A search costs a driver 25 to 40 µs of CPU, half of it in the kernel, and a batched update about 7 µs. Those were measured on a crowded Zen 5
machine, against a server that does nothing. Allow twice that, and look at `driver late`.

### Partitions

    bin/tessera-bench run --partitions 4 --replicas 1 --primary-cores 3 --replica-cores 3 --driver-cores 5 --updates 60000 --searches 4000

`capacity`, `soak` and `faults` take `--partitions` too. The primary's group shares the primary's cores. Every other node gets a replica's, and takes searches. `segments` is then the mean partition's.

`experiments/on-hosts.sh` starts such a cluster and its drivers on many machines. With `--loaders N` the first N slices share the first load.
With `--ledger FILE` a later run goes on from a loaded cluster, and its answers are still checked, unless a run was cut short. `--ramp` raises the rates during the warm-up.

### Feeds

`experiments/feeds.sh FEED` times one kind of feed: `market`, `relist`, `single`, `long`, `top`, `lone` or `small-disk`. Its head describes them.

### The engine alone

    bin/tessera-bench aged --scratch /dev/shm --keep --threads 1,4

It loads one store in its own process, and ages it with 60,000 updates a second for 60 s. It then prints each class's share
of the searches and of the CPU time, its mean CPU time, the mean and percentiles of its elapsed time, and the slowest search.
A time runs from the request's bytes to the answer's.
Answers are not checked. `--writing` keeps the updates going, `--keep` spares the next run the load, and `--searches FILE` sends your own searches.
It also prints what takes the memory, which `--index-memory-mib` limits.

## Workloads

Every listing, update and search is a pure function of `--seed` and its number. Each batch carries an idempotency key and goes
straight to the primary. With `--batch 1` each update is a `PUT` or `PATCH` of its listing, or a batch of one delete. Searches are spread evenly over the
replicas, one at a time on a connection, and `--class` sends one class alone.

Each of `--exports` reads the catalogue at `--export-rate` listings a second for 30 s, and then starts again on the next
replica. Each of `--heavy` asks, by turns, for a count and two facets of every listing in stock and for 1,000 hits by price.

### `market`

This is the default. The seed moves each of its shares by up to a tenth, so that nothing can be tuned to one value.

A listing is about 540 bytes of JSON. Its words come from 250,000 that all categories share, with Zipf skew, though each of the 2,000 categories
favours a few hundred. Popularity is a whole number with many ties. Of the listings, 10% have two categories, 12% no brand and 3% no price.

| updates | |
| --- | --- |
| 50% patch price, stock or both | A third of the prices are 30% or more from the usual one. |
| 12% patch popularity | |
| 8% patch the title or the tags | |
| 20% put a whole listing again | Half of them have new text. |
| 5% are new and 5% deletes | The oldest listings are replaced, so the catalogue keeps its size and patches find their listings. |

Every put and patch also sets `updated_at`, which is outside the schema. A third of the patches and repeated puts go to the hottest 1% of the listings.
Batches hold 1 to 1,000 updates, with a median of about 4 and a mean of about 35.

| class | share | search |
| --- | --- | --- |
| `keywords` | 9% | Words alone |
| `filtered` | 21% | Words and filters |
| `sorted` | 5% | Words, by price or age |
| `faceted` | 26% | Words and two facets |
| `typing` | 15% | Cut at any keystroke, with `prefix` and `typos`. A quarter have a slip. |
| `category` | 7% | A category's page of 48 hits |
| `shop` | 4% | A seller's page of 24 |
| `paged` | 10% | A page with up to two words. If it is full, the next is asked for 2 s later in place of another search, and is timed as `second-page`. |
| `count` | 2% | An exact count, with a facet |
| `get` | 0 | A listing by its id, when that class is chosen |

A search's words are from one listing's title, and 8% have a stray one. The number of words follows the queries of Amazon's Shopping Queries
data set (ESCI), with a mean of 3.4. Across the classes, half the searches filter on stock, a third ask for two facets and a fifth for a
price range. A tenth give a filter several values, 8% exclude something, and a tenth fetch whole listings. Few repeat.

Requests arrive at random. Rates swell and ebb by a third every minute, and searches double for 3 s about every 140 s. `--steady` leaves out the swells and rushes.

| `--variant` | |
| --- | --- |
| `long` | Descriptions are 2 KB on average. |
| `short` | Listings are 250 bytes, with a short title and no description or tags. They take 278 bytes of index. |
| `tiny` | Listings are 120 bytes: an id of six characters, a title of two or three words, a category, a seller, three numbers and for a quarter a brand. They take 130 bytes of index. |
| `indexed` | `updated_at` is in the schema, and some searches sort by it. On other machines, give `tessera init --schema` what `tessera-bench workload schema --variant indexed` prints. |
| `plain` | `typing` sends whole words, for builds that have no prefixes or typos. |
| `specs` | Every listing has the boolean `free_shipping`, and four in five have two to eight of 2,000 attributes. It adds the features that use them. OpenSearch gets a keyword field for each attribute. |
| `relist` | Half the updates are from a seller with a tenth of the catalogue, who deletes it all and lists it again, over and over. |
| `sale` | Half the updates cut every price in turn by 20 to 50%, and then put every price back. |
| `refresh` | Half the updates give every listing in turn a new popularity. |

Variants combine, as in `--variant long,sale`. The last three share their half.

### `shop`

This has `market`'s listings, updates and variants. Its searches ask for `"match": "most"`, typos and `"sort": "relevance"`, with 10 to 60 hits and
one to five facets. Only Tessera takes it, and it has no `--features`.

| class | share | search |
| --- | --- | --- |
| `page` | 27% | A first results page |
| `refined` | 14% | With prices, brands, categories, exclusions or nested filters |
| `sorted` | 7% | By price, age, `best_match` or two keys |
| `distinct` | 5% | One hit for each seller, brand or category |
| `highlight` | 5% | With highlights |
| `boosted` | 5% | With boosts, and perhaps weights, a window, scores or pins |
| `paged` | 8% | Followed to its second page, as in `market` |
| `numbered` | 3% | Page 2 to 10, by `offset` |
| `typing` | 19% | Cut at any keystroke, with 5 to 10 hits and no facets. Half leave out `most` and `relevance`. |
| `browse` | 7% | A category's or a seller's page, with no words |

Each member is drawn by itself, so any page may also have a filter, `distinct`, highlights, pins or another `count_up_to`.
Queries are drawn with Zipf skew from two million that are made from titles. A tenth have a stray word, and a tenth are mistyped.

### `reference`

This is kinder than real traffic: most of a title's words belong to one category or department, patches are small, and requests are evenly spaced.

| `--workload` | updates |
| --- | --- |
| `reference` | 70% price and stock patches, 20% edits, 5% new listings and 5% deletes. Half go to hot listings. |
| `churn` | 45% new listings, 45% deletes of the oldest, and 10% of the reference mix. |
| `flash` | 90% stock and price patches to twenty listings, and 10% of the reference mix. |
| `long` | The reference mix, with descriptions of 1 KB at the median and a log-normal tail cut at 20 KB. |
| `versioned` | The reference mix with a [version](versions.md) on every operation. Updates up to 50,000 apart may be out of order. |

A batch has 100 updates at a fixed rate and 1,000 flat out. Reads are 40% `keywords`, 25% `filtered`, 12% `sorted`, 8% `faceted`, 5% `browse` and
10% `get`. Popular searches recur: 70% are drawn with Zipf skew from ten million.

## What is measured

At a fixed rate the loop is open: a request is timed from when it was due. One that is refused, fails or is never sent is
a miss. Only a search whose connection fails gets a second try, on the next node. A miss counts as slower than any answer, so a percentile that falls among the misses reads
`miss`. At `max` a fixed number of requests are kept in flight, and the times are mostly those of that queue; a refused
batch holds its place for 250 ms.

| figure | meaning |
| --- | --- |
| `updates/s`, `searches/s` | Answered in the measured time, gets included. |
| `ack` | From a batch's due time to its acknowledgement. With misses, the served and the refused are also timed apart. |
| `searchable` | From a write's due time until a search finds it, on the worst replica. 23 probes a second are written among the traffic, and those accepted are timed. The search starts at the acknowledgement. Tessera is given the write's token, and a peer is polled every 10 ms. |
| `updates/CPU-s`, `searches/CPU-s` | Over all the CPU time of the primary, or of the replicas: merges, replay, collection and the kernel too. |
| `primary cores`, `replica cores` | CPU time over elapsed time, for the busiest replica. With no searches that is its replay, and the probes. |
| `primary MiB`, `replica MiB` | Peak resident memory, less mapped files. The peers' heaps are fixed at 8 GiB. On other machines it is the heap's size. |
| `written B/update` | To the primary's files, merges included. For a peer it is the kernel's count, which needs a real disk. |
| `shipped B/update` | Received from other nodes by the replica that received most, merges included. |
| `first load/s` | Listings over the time to the last acknowledgement, with the replicas attached and a cold JVM. |
| `loaded B/listing`, `late B/listing`, `index MiB` | The primary's segments of listings, once the load is searchable and in the last third of the run. Deleted listings count, and nothing is force-merged. Neither engine's log counts. `all files` adds the log, and what old snapshots still hold. |
| `segments`, `early`, `late` | Means over the run, and over its first and last third. If merge debt is flat, so are these. |
| `dead %` | Of the positions in the primary's segments, those whose listing has been deleted or replaced. |
| `driver late` | How long after its due time a request left. It is part of the other times. If it is large, either the driver is short of cores or the server has all the connections that it may have. |

## What is checked

The [oracle](verification.md) holds a few *watched* listings, with every write to them. A search that can match no other listing has a
known answer. The checked searches are the workload's own, unchanged. Hits, their order and fields, totals and facets are compared.

| workload | watched | searches that can be checked |
| --- | --- | --- |
| `market` | The listings of some categories and some sellers, about 1 in 70 at 4M | Those categories' and sellers' pages, and any search with a word that only watched listings have. Such words occur in every category, beside the commonest ones. |
| `reference` | One category in 64, and one of the flash sale's listings | Those with a filter on such a category, or one of its own words |

| engine | checked |
| --- | --- |
| Tessera | 5,000 reads, and as many more as take 90 s, each at the snapshot that it names. `--checked-searches N` adds N a second that are not timed, for `market` or `shop`. |
| Tessera | The watched listings of 24 exports, drawn likewise: each one, its place, and that none is left out. |
| All, once the writes have stopped | 500 new searches with their second pages, and gets of the 500 watched listings that were written last. |

- [Typos](matching.md#typos) depend on the whole catalogue. So the oracle answers for each thing that may be true of the unwatched listings: which of the
  words they have, and whether none, one or plenty match exactly. The answer must be one of those.
- An unwatched listing may have a watched word [as two](text.md#joined-and-split-words). So the driver also searches for the parts, at the same snapshot, and the oracle takes in those listings.
- If they are 200 or more, or a lenient search finds an unwatched listing, just the hits are fetched at their snapshot. They must match, be in order and pass over no watched listing. The total must cover the watched matches. Facets and the place at which a second page starts are not checked.
  A run prints how many answers were like that, and fails at more than one in 50.
- The peers do not say which of two overlapping batches won, so a watched listing that two raced for is written again
  before the check. Their facets are compared only when they cover every match, and their searches with typos are not compared.
- A driver that did not hear of every write has no oracle. With several drivers, let slice 0 send all the writes.

### Every answer's hits

`run` also checks each hit and exported listing of `market` and `shop`, unless it has `--features`. It cannot tell what was left out.

| driver | checks |
| --- | --- |
| Any | No id twice; the filters, `distinct` and the order, where their fields are shown or never change |
| The one that writes | The same for all fields; that each hit exists in its snapshot, with those values; the words, on one page in 50 |
| The same, at the end | That no seq was acknowledged twice. It reads back 100,000 updates, and those around the 12 longest gaps. |

This takes up to a quarter of the driver's cores. The run says how many answers it passed over.

### A shop's answers

Which words a search gives up depends on every listing, so `shop` is checked against an oracle of the whole catalogue. After the traffic, the driver
replays every saved batch in seq order. It compares each sampled answer at its own snapshot: hits, order, fields, scores, totals, facets and highlights.
The sample is drawn evenly from the timed searches. It has 1,000 answers up to 2M listings, and 500 at 4M.

The oracle needs about 3 GB of heap for each million listings. The driver may take a quarter of the machine's memory, or what `TESSERA_JAVA_OPTS=-Xmx16g` gives it.

    wrong/checked: tessera 0/991 (991 in full, 0 in part, 152 differ by later fixes)

The last count is for 0.3.0, which tries [joined and split words](text.md#joined-and-split-words) only when nothing matches exactly. Those answers
are not this release's, but are right in full by that rule. An answer that is right by neither is wrong.

## The peers

They are in the module `peers`, on which nothing depends. `bin/tessera-peer` builds and starts them, on loopback.

| | OpenSearch 3.9.0 | Lucene 10.5.1 |
| --- | --- | --- |
| Form | One shard with segment replication, and a JVM for each copy. | One JVM on the primary's cores, which takes the searches too, behind the JDK's HTTP server. |
| Durability | Its log is synced for each request. A bulk is not atomic. | None: no log, no commit and no replica. |
| Refresh | Every second, and never during the load. | Every second; `--against-java-options=-DrefreshMillis=N`. |
| Index | Sorted in rank order. Postings have no positions, frequencies or norms. | The same. The listing's JSON is an uncompressed binary column. |
| A patch | An `update` in a bulk. | Reads the newest version, and calls `updateDocument`. |
| A search | Filters only, with fields from doc values. `best_match` takes one or two requests, and facets one more. A second page is a `search_after`, in the newest state. Search as you type is a fuzzy `match_bool_prefix`. | Stock queries and collectors, for `--workload reference` only. |
| Settings | `OpenSearchNode`, and `opensearch-index.json` in `bench`. | `Listings` and `Documents`. |

Lucene's CPU time includes reading the HTTP requests and parsing their JSON, as Tessera's does. Its searches are there to
check its index: code written against Lucene's postings would be faster.
