# Products with variants

## The problem

A marketplace keeps one listing for each size and colour, and asks for `"distinct": "product"`. The window and the rule of ten counted listings, so [variants hid other products](bugs/variants-count-as-products.md).
A model that tried the product as a user saw nDCG@48 on WANDS fall from 0.661 to 0.607.

## The window

| option | verdict |
| --- | --- |
| Every listing up to the hundredth product | Not built. One seller may have a million, so it needs a cap, and past the cap the bug is back. It scores 3.4 times the rows. |
| Only each product's first listing | Not built. A boost for a size or for stock could no longer choose among the variants, as it does in 0.5.0. |
| **The first 100 listings, and the first listing of each of the first 100 products** | Built. It holds the old window, has under twice its rows, and finds the products as `distinct` itself does, with its exclusions. |

`GroupWindow` calls the latter *leaders*. Later variants of a leader can never be shown, so the hits after the window start from the last leader.
That fails if a leader has several values: a pin or a better score may leave it out, and free a listing that it stood for. Then the search goes back to the edge of the first listings.

## The counts

`GroupCensus` wraps a search's census, and counts groups for the questions about exact matches, near matches and a word's witnesses. It counts listings first, since too few of those settle the question.

- **A hundred listings for each wanted group are enough too.** Without that, `"distinct": "condition"` has three groups at most, and would read every match and give up every word.
- Variants lie in all partitions, so counts do not add. A partition with too few groups sends their values, and one with enough only says so.

`count_distinct` went through all the hits in order. Where no listing has two values and none is pinned, one index now counts the groups in any order. The gatherer of partitions still goes through them.

## Members

`members` is one more search, for the page's groups together, under the same decisions. A group that has its share is dropped from the next round, so a large seller costs no more than a small one. Partitions take one more round.

## Relevance

[`wands_variants.py`](../experiments/wands_variants.py) loads WANDS twice, once with 1 to 12 variants of each product, and asks its 480 queries under the `shopper` preset.

| | listings | nDCG@10 | nDCG@48 |
| --- | --- | --- | --- |
| Products | 42,994 | 0.7618 | 0.6963 |
| Variants, under `distinct` | 143,728 | 0.7619 | 0.6962 |

I expected the share of rank to need a rule of its own, since the best products are in the window several times. It did not. These variants share their product's text and rank, which real ones may not.

## What it costs

A quarter of `bazaar`'s searches have `distinct`. As first built, its pages of that class took 1.25 times as long, and **the whole workload 1.09 times** (5,426 and 5,929 µs, one run in step, on a crowded machine).
Of those 500 µs, finding the leaders took 208, counting groups 57 and scoring 23. I take the rest for searches that now get typos or give up words, which is the point of the change.

Breaking fewer ties and asking for a smaller second round [won back next to nothing](window-and-scores.md#what-each-change-gained-by-itself).

The first round reads three hits for each leader. Learning that number for each field gave 1.04 on `shop`'s pages by seller and 1.00 on `bazaar`'s by product, which is 0.3% of one workload. The history has it, as `GroupSizes`, and the tree does not.

`bazaar`'s pages with `"distinct": "product"` were then dealt into three classes of 2,000, in one run of one index, with no HTTP and no updates:

| | µs | against the row above |
| --- | --- | --- |
| Without `distinct`, or any count of products | 4,998 | |
| As they are | 7,979 | 1.60, where the aim was 1.5 |
| With `"members": 5` | 10,507 | 1.32 |

Most of what members cost is reading the near matches again, since few groups fill their share and so none ends the search. Leading with the groups' own lists is the next thing to try.
