# What 0.6.0 aimed at, and what it missed

Each row links to the entry that has the method and the reasons. "Not run" means just that: we ran out of time, and know nothing of it.

| aim | result |
| --- | --- |
| No known bug stores, deletes or orders the wrong listings | [The scripts hold](runs/regressions-0.6.0.md). [Two orders of late patches](bugs/late-patch-after-kept-out-put.md) keep out a listing that 0.5.0 let in, and we found no bounded cure. |
| The whole check in 30 minutes | **45,** since [the seeds and the clusters](running-the-tests.md) each take the machine in turn. |
| Real pages 2.5 times as fast | **[Missed](runs/figures-0.6.0.md):** 1.4 times on the real shop. `bazaar` gave 2.9, on a host too busy to trust. [The profile is flat](one-graded-list.md), and the spike itself reached about 2. |
| A p99 of 20 ms at 70% of that | Held on the real shop, three times of three. **`bazaar` had 21 to 542 ms.** |
| Plain searches 1.5 times as fast | **0.88,** mostly from [grading what typing counts](what-the-compiler-sees.md#why-market-is-slower-than-in-050). |
| Updates no more than 10% worse, and index memory at most 1.5 times | Met on `market`: 0.99 and 1.28. |
| A page at 400M for a fifth of the CPU | **[About half](runs/four-hundred-million-0.6.0.md),** with 24 partitions. The best layout is only worked out. A cut row lost 0.03% of searches. The deleted share was not followed until it levels. |
| Three times the pages at 16M | **[1.6](pages-at-size.md),** in the engine alone. Checkpoints are still written whole. |
| A slow node goes unnoticed | [Mostly back within 15 s](final-check-of-0.6.0.md#slow-nodes), at far under two thirds load. **`fresh` reads fail too often on a leader's slow link,** and [one outage](bugs/policed-primary-keeps-role.md) is open. Ten minutes of overload were not run; two at 400M moved no role. |
| Every feed at 60,000 a second, and a sale at 300,000 | **[Only relisting held](runs/figures-0.6.0.md#feeds)** its p99, in runs of five minutes, with none of 0.5.0 beside them. With 2 KB descriptions a node ended, and we do not know why. |
| The README's four outages mended | Two. [The damaged record](bugs/damaged-record-needs-new-cluster.md) and [the ballast](bugs/ballast-raises-disk-peak.md) stay. |
| A follower under 2 s behind | **[6.3 s](runs/followers-at-size.md)** at p99, since a large merge's file must cross first. The changes of layout ran at 10,000 updates a second. What the source loses was not run. |
| No feature of ranking over 1.5 times a page | **[Two cases take 1.7 and 1.9](cheaper-candidates.md),** in the engine. They were not timed through HTTP. **Attributes that hold numbers are not built.** |
| A hybrid page for the cost of 0.5.0's page of text | **[About three](vectors.md#a-cheaper-hybrid-page).** The comparison with OpenSearch, and a long run at 4M, were not run. |
| Kubernetes and single sign-on | The chart has [only been rehearsed](kubernetes.md), and no backup has used a real login. |
| [Every promise holds](final-check-of-0.6.0.md) | No violation, on `75a96814`. |
| 20,000 new seeds on one commit | `75a96814` passed 15,000 of `cluster`, 3,000 of `partitions`, and 1,000 each of `followers` and `store`, all from 2,000,000 on. |

Two changes to the product came after those last two checks, and had no tester but their author: [a refused salvage](bugs/follower-without-source-forks.md), and [a shorter memory of a full disk](bugs/full-node-is-shunned-for-a-minute.md).
The second was found by a seed of the suite's own range, which 20,000 others had not come upon.
