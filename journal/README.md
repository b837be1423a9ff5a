# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
An entry describes the code of its day, and older ones use [old class names](renaming.md#old-and-new-names). The testers and reviewers in them were models.
[`bugs/`](bugs/) has an entry for each bug, under the bug's name. To begin, read [The log is the index](log-design.md).

## The log, snapshots and merges

- [The baseline](baseline.md)
- [The log is the index](log-design.md)
- [One loop per node, and the world behind four interfaces](one-loop.md)
- [Deletes, snapshots and when a file may go](deletes-and-snapshots.md)
- [Cleanup against standby reads](cleanup-against-standby-reads.md)
- [Old snapshots on the heap](old-snapshots-on-the-heap.md)
- [The feed of changes, on by default](feed-of-changes.md)
- [The flush interval](flush-interval.md)
- [The merge policy](merge-policy.md)
- [Large merges, and how large a segment should be](large-merges.md)
- [Shipping merges](shipping-merges.md)
- [Merge copies beside the log](copies-beside-the-log.md)
- [Fetching ahead, for a node that is behind and a follower](fetching-ahead.md)

## Segments, memory and disk

- [The segment format](segment-format.md)
- [A stored listing is its values' own bytes](stored-listings.md)
- [How stored listings are compressed](stored-compression.md)
- [Never serving a byte that went bad later](verified-copies.md)
- [One budget, and what stays on the disk](memory-budget.md)
- [Searching what does not fit in memory](block-cache.md)
- [A page fault reads too much](page-faults.md)
- [The collector](collector.md)
- [Limits that hold under a small heap](limits.md)
- [A disk that fills, and stays full](full-disk.md)
- [Mending damage in place](mending-damage.md)
- [Sectors that cannot be read](unreadable-sectors.md)
- [One large store, with no standby](one-large-store.md)
- [Old snapshots' deletes and patches wait on the disk](journals-on-the-disk.md)
- [What a merge keeps, spills and waits for](merge-scratch.md)

## What writes mean

- [One order for every kind of write](write-order.md)
- [Settling a key](settle.md)
- [The losses that stay](losses-that-stay.md)
- [Out-of-order versions](versions.md)
- [Forgetting by a version floor](version-floor.md)
- [Remembering a delete by filter](remembered-filters.md)
- [Moving versions with an export](exporting-versions.md)
- [Writes by filter, sums and preconditions](writes-by-filter.md)
- [`at_most` and dry runs](guarded-writes.md)
- [Skipping invalid lines, and backfills](skipping-invalid-lines.md)
- [A write selects only the words as they were typed](typed-words.md)
- [One definition of versions, and the test of all orders](order-of-versions.md)

## The speed of writes

- [Price and stock changes: in place, or by re-indexing](price-and-stock-patches.md)
- [Overlays: an update costs what it changes](overlays.md)
- [The first patches to a large segment](first-patches.md)
- [Profiling the write path](write-path.md)
- [The primary's cost of an update, on the market](primary-cpu.md)
- [Where writes stall, and what did not speed them up](write-stalls.md)
- [Three small costs of feeds: relisting, a wait, and system calls](feeds-front-door.md)
- [Long descriptions on a full link](full-primary-link.md)
- [What holds up a feed's acknowledgements](feeds-and-flushes.md)

## Replication and takeover

- [The coordinator: ZooKeeper, reached through sessions that last one call](coordinator.md)
- [From the model to a running protocol](takeover-and-the-tree.md)
- [Groups of four, zones, and reads without standbys](groups-of-four.md)
- [A lease that the coordinators or the whole group renew](primary-lease.md)
- [A primary that only seemed replaced](primary-that-seemed-replaced.md)
- [Peer connections: give up early, and never send again](peer-connections.md)
- [A relay tree for a thousand nodes](relay-tree.md)
- [A zone that is 70 ms away](far-zones.md)
- [When nodes may write a lost record again](lost-record-evidence.md)
- [A new cluster id for what cannot be fenced](new-cluster-ids.md)
- [Seqs after a forced recovery or a restore](seqs-after-a-loss.md)
- [What the code assumes of ZooKeeper, Netty, the JDK and Linux](assumptions.md)
- [The coordinators keep a recent commit](commits-at-the-coordinators.md)
- [Every message names the node that it is for](naming-the-addressee.md)
- [What a node does about a link that fails](failed-links.md)
- [Judging a leader by its commits](sick-disks.md)
- [One owner of health](one-owner-of-health.md)

## Partitions

- [Several groups in one cluster](partition-groups.md)
- [The primary's side of a write across partitions](partition-rounds.md)
- [A partition's side of a write](partition-builder.md)
- [Should rounds overlap?](overlapping-rounds.md)
- [Reading all partitions at one seq](gatherer.md)
- [A search across partitions](search-across-partitions.md)
- [Asking each partition for less](asking-for-less.md)
- [The same text goes to the same nodes](routing-by-text.md)
- [The channel for asks](ask-channel.md)
- [Sharing packets, and who gets a core](sharing-packets.md)
- [Balancing the rows, and hedging sooner](balancing-rows.md)
- [Shedding at the gatherer](shedding-at-the-gatherer.md)
- [Reads while a builder cannot commit](reads-with-a-lone-builder.md)
- [Faults in a cluster of several rows](faults-across-rows.md)
- [Recovering a partitioned cluster](recovering-partitions.md)
- [Backups of partitions, and changing their number](partitioned-backups.md)
- [A partition of 20M listings on 24 GB](partition-on-a-small-disk.md)
- [What bounded the first load of twenty partitions](first-load-of-many-partitions.md)
- [What a search costs one partition of 20M listings](one-partitions-searches.md)
- [Evidence between groups](evidence-between-groups.md)
- [A new cluster with partitions](new-partitioned-cluster.md)
- [A follower cluster and its promotions: the design and its models](followers.md)
- [Building the follower: copies as ordinary rounds](building-the-follower.md)
- [The link between a follower and its source](the-followers-link.md)
- [Promoting a follower by force, and deposing the old region](forced-promotion.md)
- [A change of layout: the feed, relayed reads and one crossing](after-a-change-of-layout.md)
- [An independent check of follower clusters](checking-the-followers.md)
- [Listings that 0.4.0 put in the wrong partition are reported, and not moved](misplaced-listings.md)
- [Who may write is kept in each node's identity](who-may-write.md)
- [Random chains of clusters in the simulator](chains-of-clusters.md)

## Text, matching and ranking

- [Analysis: queries stay whole, listings carry the spellings](analysis.md)
- [Analysis 2: who pays for a spelling](shoppers-spelling.md)
- [Matching the start of a word, with no cap](prefix-lists.md)
- [Finding a typo's words](typo-look-up.md)
- [Finding something, without BM25](most-words.md)
- [Synonyms that change at one snapshot](synonyms.md)
- [Corrections and suggestions](suggestions.md)
- [Words by field, phrases and negation](words-by-field.md)
- [Searching some fields: `in`](chosen-fields.md)
- [More languages](more-languages.md)
- [A scope, within which the fallbacks are counted](scope.md)
- [Relevance without statistics](relevance.md)
- [Ramps, candidates and another engine's hits](ranking-by-values.md)
- [Defining the page for less work](cheaper-pages.md)
- [One tokenizer, and what a guess may do](guesses.md)
- [Vector search that is a function of the snapshot](vectors.md)

## Filters, sorts and facets

- [Nested filters, booleans and attributes](nested-filters.md)
- [Places](places.md)
- [One hit for each seller, several sort keys, and offsets](results-pages.md)
- [Sorting and narrow ranges when patches move values anywhere](sorting-under-patches.md)
- [Narrow ranges of a patched field](narrow-ranges.md)
- [Bitmaps of frequent ranges](range-bitmaps.md)
- [An exact count of a range](counting-a-range.md)
- [Counting facets by ids, rows and kept counts](facet-ids.md)
- [Facets that choose their ranges, and count products](sidebar-facets.md)
- [Reading on past one product or seller](reading-on.md)

## The speed of searches

- [Where the time goes at full size](where-the-time-goes.md)
- [The search plan](search-plan.md)
- [Rank order across segments: a ladder of pivots](rank-ladder.md)
- [Finding a search's terms](term-look-up.md)
- [Common words with few matches](common-words.md)
- [Sparing searches their worst scans](worst-scans.md)
- [Where a search's time goes, and what took it out](search-profile.md)
- [Searches under a full stream of writes](young-segments.md)
- [Reading a query's lists once](near-matches.md)
- [Scoring a window without strings](scoring-speed.md)
- [What the primary writes into segment 6](segment-six.md)
- [A second try at a shop's results page](results-page-cost.md)
- [One executor for a results page](page-executor.md)
- [Making matching cheaper](matching-speed.md)
- [The window, its scores, and the facets' rows](window-and-scores.md)
- [What a page costs in a large partition, and why it has no depth in rank](pages-at-size.md)
- [The cache of matches in a large partition](match-cache-at-size.md)
- [Products with variants](variants.md)
- [A shop's own ranking, and composed pages](own-ranking.md)
- [Cheaper candidates and slots](cheaper-candidates.md)
- [Text at search time](text-at-search-time.md)
- [Ruling out a phrase from a listing's bytes](phrase-sieve.md)

## Serving, overload and warm-up

- [Which thread answers a search](http-server.md)
- [From socket to socket](rounds.md)
- [Passing searches to idle cores](idle-cores.md)
- [Shedding reads](shedding.md)
- [How much of a node heavy work may have](heavy-work.md)
- [A flood of costly facet searches](facet-floods.md)
- [Where a replica's tail came from](the-tail.md)
- [What a replica does beside its searches](replica-tail.md)
- [What the executor's pieces came to](the-pieces-together.md)
- [What is left to gain around the executor](replica-overheads.md)
- [One graded list for each segment](one-graded-list.md)
- [A filter that is narrower than the words, and wider than their best grades](wide-filters.md)
- [What words and hits cost on `bazaar`](bazaar-text-costs.md)
- [What the compiler sees of off-heap memory](what-the-compiler-sees.md)
- [Warm before ready](warm-up.md)
- [Why a shop's traffic is shed at 70% of flat out](the-first-warming.md)
- [Ready means ready](leaving-the-rotation.md)

## Clients and feeds

- [The Java client](client.md)
- [Clients for Python and JavaScript, and compressed answers](more-clients.md)
- [Importing files that people saved](import.md)
- [Deciding from the whole file](import-whole-file.md)
- [The Kafka sink](kafka-sink.md)
- [A feed of changes: not built](feed-of-changes-not-built.md)
- [Standing behind a proxy](proxies.md)
- [Ordering a key's records across Kafka partitions](kafka-moved-keys.md)
- [The index orders the Kafka sink's records](kafka-origins.md)
- [The Kafka sink's checkpoints and clock](kafka-checkpoints.md)
- [One suite of faults for three clients](one-suite-for-clients.md)

## Operation

- [One file, one authority](security.md)
- [Keys for browsers](keys-for-browsers.md)
- [Changing the cluster while it serves](changing-the-configuration.md)
- [Adding a field](adding-a-field.md)
- [Re-indexing](reindexing.md)
- [Backup and restore](backup.md)
- [Backups in object stores](backups-in-object-stores.md)
- [The dashboard](dashboard.md)
- [Keeping dead nodes in view](missing-nodes.md)
- [Host names](host-names.md)
- [Running in containers](running-in-containers.md)
- [Refusing nodes older than 0.3.0](oldest-supported-release.md)
- [One release answers the whole of a request](mixed-releases.md)
- [Deleting what only a running 0.4.0 needed](deleting-0.4.0.md)
- [Names in an object store are not used again](backup-names-in-object-stores.md)
- [Raising the formats once, before any fix](formats-of-0.5.0.md)
- [The Helm chart](kubernetes.md)
- [The changes of earlier releases](earlier-changes.md)
- [Opening the formats of 0.7.0](formats-of-0.7.0.md)

## Testing, measuring and the code

- [Running all the suites at once](running-the-tests.md)
- [Checking histories](checking-histories.md)
- [Comparing the index with the oracle](differential-tests.md)
- [Simulating the code that ships](simulation.md)
- [Weakening the rules](weakening-the-rules.md)
- [The simulator ran out of heap](simulator-heap.md)
- [Making a seed cheaper](cheaper-seeds.md)
- [Faults on real processes](fault-runs.md)
- [A second checker](independent-check.md)
- [How Tessera is measured beside its peers](benchmark-method.md)
- [The `market` workload, and why `3657139` collapses on it](market-workload.md)
- [A shop's pages in the benchmark, and how they are checked](shop-workload.md)
- [The `bazaar` workload, and one command for the main number](bazaar-workload.md)
- [Checking answers at 400M listings](checking-400m.md)
- [Renaming and regrouping](renaming.md)
- [Splitting what every feature passes through](splitting-the-large-classes.md)
- [A manual that a newcomer reads](a-short-manual.md)

## Checks by testers

- [The last check of the promises](final-check.md)
- [Recording three partitions in three rows](recording-three-rows.md)
- [Trying to break the fixes of words and pages](testing-the-word-fixes.md)
- [A second review of tests changed for 0.6.0](review-of-tests-of-words-and-keys.md)
- [Testing the partitions](testing-the-partitions.md)
- [Trying to break the lease, new clusters and the rules for damage](testing-the-cluster-fixes.md)
- [Trying to break the fixes of writes](testing-the-write-fixes.md)
- [Testing the fixes of text and imports](testing-the-text-and-import-fixes.md)
- [Trying to break attribute patches and remembered filters](testing-attributes-and-filters.md)
- [Trying to break the testers' own fixes](testing-the-testers-fixes.md)
- [Trying to break scopes, phrases, places, suggestions and browser keys](breaking-the-refined-searches.md)
- [Review of the tests that changed since 0.3.0](review-of-changed-tests.md)
- [What was recorded earlier and never explained](unexplained-records.md)
- [The 13 promises that 0.4.0 made weaker](weaker-promises.md)
- [The first fixes of 0.5.0: what testing them showed, and what is left](first-fixes-of-0.5.0.md)
- [The second fixes of 0.5.0: what testing them showed, and what is left](second-fixes-of-0.5.0.md)
- [The third fixes of 0.5.0: what testing them showed, and what is left](third-fixes-of-0.5.0.md)
- [Review of the tests that were changed for 0.5.0](review-of-tests-changed-for-0.5.0.md)
- [The last check of 0.5.0](final-check-of-0.5.0.md)
- [The last check of 0.6.0: the promises](final-check-of-0.6.0.md)
- [What 0.6.0 aimed at, and what it missed](what-0.6.0-missed.md)
- [Review of the tests that were changed for 0.7.0](review-of-tests-changed-for-0.7.0.md)
- [The first fixes of 0.7.0: what testing them showed, and what is left](first-fixes-of-0.7.0.md)
- [Trying to break the fixes of the losses](testing-the-fixes-of-losses.md)
- [Testing the health policy](testing-the-health-policy.md)
- [Testing the feed of changes](testing-the-feed.md)
- [Trying to break guarded writes, own ranking, the new words and the clients](testing-the-shop-features.md)
- [Trying to make the executor answer wrongly](testing-the-executor.md)
- [Trying to break the last fixes of 0.6.0](testing-the-last-fixes-of-0.6.0.md)
- [Recorded runs of the core of 0.6.0](testing-the-core-of-0.6.0.md)
- [The sink, the feed and files in 0.6.0](testing-the-connectors-of-0.6.0.md)
- [The operator's tools in 0.6.0](testing-the-tools-of-0.6.0.md)
- [Trying to break the fixes of words and pages](testing-the-fixes-of-words-and-pages.md)
- [Trying to break the fixes of histories](testing-the-fixes-of-histories.md)
- [Trying to break the fixes of versions](testing-the-fixes-of-versions.md)
- [Trying to break the fixes of the clients and of old snapshots](testing-the-fixes-of-clients.md)
- [Trying to break the fixes of heirs](testing-the-fixes-of-heirs.md)

## Reports of runs

- [The figures of 0.6.0, beside 0.5.0, OpenSearch and the baseline](runs/figures-0.6.0.md)
- [The third comparison of 0.6.0 with 0.5.0](runs/third-comparison-with-0.5.0.md)
- [Old bugs, old data and the old manual on 0.6.0](runs/regressions-0.6.0.md)
- [An independent check of the upgrade to 0.6.0](runs/upgrade-check-0.6.0.md)
- [0.6.0 at 400M listings](runs/four-hundred-million-0.6.0.md)
- [A follower at 4M listings, 70 ms away](runs/followers-at-size.md)
- [400M listings on separate machines](runs/four-hundred-million.md)
- [38M listings in four partitions, on one machine](runs/partitions-on-one-machine.md)
- [What the fixes cost in speed, from 0.3.0 to 0.5.0](runs/cost-of-the-fixes.md)
- [A shop's traffic on 0.4.0, against 0.3.0](runs/shop-against-0.3.0.md)
- [The performance of 0.2.0, on one machine and on thirteen, and the first runs of 0.4.0](runs/performance-0.2.0.md)
- [The writes of 0.1.0, beside OpenSearch and Lucene](runs/first-release-writes.md)
- [The searches of 0.1.0, beside OpenSearch](runs/search-benchmarks.md)
- [The search engine beside Lucene](runs/engine-benchmark.md)
- [A thousand nodes of 0.1.0](runs/first-release-scale.md)
- [0.1.0 from 4M listings to 80M](runs/first-release-growth.md)
- [Fault runs](runs/fault-runs.md)
- [Each fault's times at `c2455d2`](runs/fault-runs-by-kind.md)
- [The fault sweep at `1001ae8b`](runs/fault-sweep.md)
- [An independent check](runs/independent-check.md)

The timings of single features are in [the manual of 0.5.0](manual-0.5.0/README.md).

## Unreleased work

These are about a build that was never released.

- [The work that was set aside after 0.4.0](work-set-aside.md)
- [What that build added to other entries](unreleased/additions.md)
- [The second after a builder's takeover](unreleased/after-a-builders-takeover.md)
- [A feed of changes](unreleased/feed-of-changes.md)
- [The final check of 0.4.0](unreleased/final-check-0.4.0.md)
- [Splitting the store, and gathering the timeouts](unreleased/one-mechanism.md)
- [The runs behind the figures of 0.4.0](unreleased/performance-0.4.0.md)
- [Lists for phrases and for fields, and `in`](unreleased/phrase-and-field-lists.md)
- [A pinned listing got past a shopper's minus sign](unreleased/pins-ignore-operators.md)
- [Keeping what a query matches in each segment](unreleased/query-cache.md)
- [Shortening the manual](unreleased/shortening-the-manual.md)
- [Replacing a builder that is slow but alive](unreleased/slow-builders.md)
- [Live leaders are replaced again and again on a starved machine](unreleased/takeovers-never-back-off.md)
- [Why the held rate falls short of flat out](unreleased/the-held-rate.md)
- [Why the top rate is 205,000 and not 350,000](unreleased/top-rate-profile.md)
- [Partitions refused facets that one index answers](unreleased/wide-facet-refused-with-partitions.md)
