# An exact count of a range

## The problem

`{"filter": {"price": {"gte": 6, "lte": 20}}, "count_up_to": "all"}` took 230 to 320 ms at 40M listings under patches. It listed every doc and read its
value. A [bitmap](range-bitmaps.md) serves only the three ranges that are asked for most, and shoppers type their own prices.

## Options

| option | outcome |
| --- | --- |
| Compare the cells a vector at a time | Reasoned: 160 MB a search, so 16 ms at best, and more for packed values. |
| Bisect the written value order, and correct for patches and deletes | Reasoned. The corrections need each patch's *old* value, which replay never reads. |
| Keep each range's count and follow the journals, as facets do | Serves only a range that repeats. |
| **A histogram of each segment's live values, which searches move from snapshot to snapshot** | Ships (`ValueHistogram`). |

Buckets are floating-point distances from the least value, so they suit prices and times alike, and take about 0.1 byte a listing. The docs of the two
buckets at a range's ends are tested through the value index. Values below and above those that the segment had get buckets of their own. Without that,
`stock >= 0` would have listed every listing that is sold out.

The cost goes by time and not by searches: a count first follows every change since the last one. With one such count every half second, on an overloaded
machine, the mean fell from 317 to 16 ms. [Performance](runs/performance-0.2.0.md#the-engine-alone) has it for frequent counts. After more changes than one for every 128
docs the histogram is built again, which costs what the scan did. So **a rare count of a wide range is still a scan**.

A count with a word or a second filter still lists its candidates.

## A journal that is ahead

A third of that scan went on asking, for each doc, whether a patch had come since the snapshot. Any search of over 20 ms meets that, and it was a second cache miss.
`Patches` now keeps the newest stamp for each value of a doc's low 12 bits, in 16 KiB, and most docs are cleared there. We did not time that by itself.
