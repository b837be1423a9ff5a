# A filter that is narrower than the words, and wider than their best grades

## The problem

[At 400M](runs/four-hundred-million-0.6.0.md), a node's slow log had asks that spent 55 to 150 ms on finding their first hits. Each was a common word and a rare code, under a filter such as a range of prices.
Few listings have both, so a word is given up, and the matches are the millions with the common word. The filter lists fewer than that, so it leads the plan.
The page wants the best grades, though: listings with the code. With the filter leading, every listing that passed it was graded, in case it was one of those.

## The options

| option | |
| --- | --- |
| Let the words lead whenever words are given up | A narrow filter would then read the common word's whole list, to fill a page that it has in a few hundred docs. |
| Keep the grades of what the filter lists | The first search costs the same, and these queries seldom repeat. |
| **Choose again once the page is full** | Built. From then on only better grades are wanted, and their sieve is often thin. |

`GradedMatches` reads by the words when that sieve costs less than the lead is long, and puts what it finds to the plan. It keeps nothing, since the known docs are a prefix and this starts anywhere.

## What it gains

In step, one run each, on a crowded machine. No answer differed, of 43,500.

| µs a search | before | after |
| --- | --- | --- |
| The worst such search of `shop`, at 16M | 83,800 | 2,600 |
| `shop`'s filtered pages at 16M | 1,533 | 1,538 |
| Its refined pages with a code or `distinct`: mean; p99 | 3,566; 41,700 | 2,468; 13,100 |
| The real shop at 4M | 553 | 556 |

So it mends a rare worst case, and no mean. I had expected 4%, which was this path's share on the profiled node. It was not timed on a cluster.
No test had a filter's list long enough to take the new path, so `WideFiltersTest` compares such pages with the oracle's. The other tests of rankings and refined searches passed once with no least length.
