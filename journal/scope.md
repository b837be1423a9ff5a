# A scope, within which the fallbacks are counted

## The problem

Typos and `most` are switched on by counts over the whole catalogue, so that a filter can only take matches away. A trial by a model playing a new
user, on WANDS with invented countries, showed the price. In a country with 2% of the listings, 78 of 480 queries got no hit, and 56 of those had a
relevant product there. Ten listings titled "otoman" elsewhere took `otoman` from 983 hits to none.

## Options

| option | verdict |
| --- | --- |
| Count within `filter`, as 0.1.0 did | Ticking a facet can then add matches, and its count is untrue. That is why it was dropped. |
| An index for each country | It does not serve a search within one of a million shops. |
| A second filter, `scope`, that counts | Chosen. The caller knows which conditions the shopper cannot change. |

## The rule

The answer is what it would be if only the scope's listings existed. One sentence settles every combination, and the oracle is that sentence: it
hides the other listings from all its code. It also makes a scope fit for a key that may see only some listings, so `explain` says that a listing
outside it does not exist.

A search asks four kinds of question about other listings. Two count matches, and needed only that the deciding query keep its scope. The other two
count the holders of one word, straight from its lists. Left alone, `nkie` in another shop would have kept `nkie` from finding "Nike" in this one.
They now go through a plan when there is a scope. Partitions needed no change, since each parses the request and counts its own.

## Cost

Measured as in [words by field](words-by-field.md), in microseconds a search.

| | plain | shopper |
| --- | --- | --- |
| Without | 243, 254, 233 | 458, 681, 366 |
| A country, one of 20, as a filter | 281, 304, 281 | 479, 531, 427 |
| The same as a scope | 375, 243, 222 | **1,469, 1,437, 1,094** |
| One of 50,000 shops as a scope | 236, 222, 176 | 990, 1,031, 836 |

The shopper's page misses the target of twice. The likely cause is the feature's own purpose: within a scope far more queries have under ten matches,
and so go on to typos, give up words and score a window of 300.
