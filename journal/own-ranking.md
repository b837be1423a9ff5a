# A shop's own ranking, and composed pages

## The problem

A model that tried 0.5.0 as a marketplace's search team put this first among its reasons not to adopt it. Nothing could multiply, 40 boosts were too many, and +1,000 points on a brand put none of it on the page.
A bid put 0 promoted listings in 24, or with `candidates` 23. A test's arms and a campaign's pins had to live in every client.

## Formulas

| option | verdict |
| --- | --- |
| Lucene's expressions | Not tried. It defines a class for each text, so a client that writes numbers into its formulas would fill the metaspace, and run cold code each time. |
| Evaluators that take a row at a time, by names or in `BigDecimal` | Not tried. The window is columns already. |
| **A parser of 200 lines, and a loop for each operation** | Built. A formula has no loop, so 256 operands bound its cost. |

`Math.log` may differ between processors and between compiled and interpreted code, which would split a cursor's pages. So it is `StrictMath`.

`rank` depends on the whole window, so a partition cannot finish a formula. It sends the fields that the formula reads, beside the other parts, and the gatherer works it out.
A partition does so too, only to guess which listings to send early. The sort key is the double's sortable bits. `ScoreOrder` had compared totals by subtraction, which overflows on those.

A missing number is 0, since NaN would send every listing without a rating to the end. A model alone gets NaN, because it was trained on that.

## What is stored

Presets, rules and models are one map of JSON in `Config`, so one record checks them against each other and against the schema. A change names only its own entries, and a rule's edit does not resend a model.
The log's record and each checkpoint still hold them all, hence the limit of 2 MiB. Each is parsed by the first search that needs it after a change, on that search's thread.

**Presets and rules only rewrite a request's JSON, before the key's check.** So cursors, partitions and restricted keys needed nothing new.
We thought of trusting a stored formula with a key's hidden fields, since ranking by margin is a real wish. But a cursor holds the score to the bit, and the client chooses `params` and boosts. It is refused.

**A model is a function whose arguments are its features.** Had the model named its own fields, the key's check and the partitions would have had to look inside it.

XGBoost rounds a value to a float and asks `<`. The import finds the greatest double that does so, and both libraries then have one form with `<=`.
LightGBM's predictions are matched to the bit. XGBoost adds in floats, and differs by up to 2e-6.

| 200 trees of LightGBM, 31 leaves each | µs that they add | times a page |
| --- | --- | --- |
| All rows take a step in a tree together, with no branch ([the patch](../experiments/trees-row-by-row.patch)) | 549 | 2.16 |
| **A long holds 64 rows, a split is one `and`, and a bisection with no branch ranks the values** | 158 | 1.42 |

The first way pays a tree's greatest depth for every row, and LightGBM's trees are lopsided: ten steps on average. The two changes of the second were not timed apart.
Three quarters of what is left is in the trees and their leaves, and the rest makes the masks. QuickScorer's tables by feature were left out, since they grow with trees times thresholds.

## Composing

A cap "on a page" could be applied to whatever follows a cursor, but then the hits that it passed over are lost. Here the composed order is a permutation of the first `depth` hits that depends on no cursor.
Each page works it out from the start, as `distinct` does, and reads only as far as it must. A hit's first key is its new index. `DistinctSequence` had to learn to go on from the middle of a round.
That held only within one snapshot, so a cursor [now carries the hits that were shown](bugs/composed-pages-skip-with-newest.md).

A cap that never gives way would have to read every match of a query that one seller owns. So it looks 200 deep.

We first meant slots to go to the best-scored of a list's matches. Under `distinct` another variant may then take the product, and the slot stays empty, and the list's other matches flood the window as before.
So a list with positions makes pins, in its own order, and adds nothing to the window.

## Costs

[`RankingCost`](../experiments/in-step/RankingCost.java) gave each results page of `shop` one feature by lot, on an aged store of 4M listings. These are one thread's CPU from a request's bytes to its answer,
on a Zen 3 guest at a load of about 60 on 32 cores. **They are not through HTTP, nor under updates, nor with partitions.** Each has 3,000 or more searches, and two lots with no feature differed by up to 3%.

| times a page without it | first run, 472 µs | after the matching core's rewrite, 353 µs |
| --- | --- | --- |
| A formula of two fields and a logarithm | 1.09 | 1.07 |
| The same as a preset, with 1,000 rules that do not apply | 1.20 | 1.18 |
| A boost of 50 brands | 1.18 | 1.17 |
| The same with 20 candidates | **1.66** | **1.94** |
| A filter's boost with 20 candidates | 1.29 | **1.53** |
| 200 trees of LightGBM | 2.16, row by row | 1.45 |
| 200 trees of XGBoost, 6 deep | 1.90, row by row | 1.50 |
| `spread` by seller | 1.10 | 1.10 |
| `spread` by category, which few queries have many of | 1.28 | 1.27 |
| Two pins at positions | 1.19 | 1.17 |
| Three slots | 1.29 | 1.45 |
| Three slots by price | **2.14** | **1.81**, no longer graded or scored |

**The aim was 1.5, or 2 with trees, and candidates miss it.** A list is a second search under a narrower filter, and one by price is a sort of all that pass.
Their medians in the second run are 1.85, 1.32 and 1.66 times. [Later work](cheaper-candidates.md) brought the first three under the aim, but not the list by price.

Pages that use none of this cost what they did. In step, the commits before and after took 497 and 499 µs on `shop`, and 921 and 920 on `bazaar`. None of 90,000 answers differed.

## A learnt model did not beat the preset

[`wands_model.py`](../experiments/wands_model.py) trains on 160 of our 320 queries of WANDS, whose labels are Wayfair's, and puts the other 160 to a real cluster. Then it swaps the halves.
The features are the score's parts, three numbers of reviews, and the lengths of title and query. A product with no label counts as irrelevant.

| nDCG@10 of the held-out half | first | second | against the preset, and its standard error |
| --- | --- | --- | --- |
| The `shopper` preset | 0.762 | 0.762 | |
| LightGBM, 200 trees of 31 leaves | 0.742 | 0.730 | -0.026, 0.007 |
| XGBoost, 200 trees 6 deep | 0.719 | 0.726 | -0.039, 0.008 |
| LightGBM, 4 leaves and rising with each part; chosen of four by cross-validation in the training half | 0.755 | 0.747 | -0.011, 0.005 |

We expected a gain. The third row was added after we had seen the first two. Our guess is that 160 queries are too few, and that the features hold little about relevance that the preset lacks.
The cluster's 3,191 scores for each row were the libraries' own, so the loss is the models' and not the import's. A shop's clicks and sales are another matter, and we have none.

## Tests

The oracle has its own reader of formulas and trees, which takes a listing at a time, and its own composition. `RandomRankingsTest` and `RandomRequestsIT` draw all of this with everything else, also across snapshots.
They passed at once, so we broke four lines in turn: the overflow, pins' counting towards `spread`, a missing value's side, and slots under `distinct`. Each failed three or more of the six seeds.

Once, by hand, a stored ranking gave one answer on all nodes of two partitions, after a restart, and after a restore into one partition, and a preset reached a follower.
The simulator does not change it. It takes the synonyms' path through the log, which the simulator does cover.
