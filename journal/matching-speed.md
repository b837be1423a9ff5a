# Making matching cheaper

## The problem

With [one kernel](page-executor.md) and [segment 6](segment-six.md), finding the matches was still 55% of a search on `shop` and half on `bazaar`: look-ups, opening lists, plans, the sieve, the grader and filters.
