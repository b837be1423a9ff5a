# A pinned listing got past a shopper's minus sign

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

`sofa -leather` showed a pinned leather sofa first, and `"table lamp"` a pinned lamp table.

Pins read `scope`, `filter` and `exclude` from the request a second time, and so missed the conditions that come out of `q`. They now take the
query's own conditions, whatever those came from. `also` and `candidates` already did. The oracle had the same fault.

A pin need not have the words of `q`, so it was a choice whether it must have a quoted phrase. It must. Plain words are a wish, which a shop may
answer with a promotion, and which `most` gives up by itself. Quotes and minus signs are the only filters that a shopper can type, and a pin passes every filter.

`WordsByFieldTest.noPinOrFurtherMatchGetsPastAnOperator` failed before, for pins alone.
