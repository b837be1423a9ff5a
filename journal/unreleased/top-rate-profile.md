# Why the top rate is 205,000 and not 350,000

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

Single runs of `experiments/feeds.sh` on a quiet machine of 32 cores, with a primary of 8 and the files in memory. With all four nodes on that machine's one disk of 335 MB/s, the top rate was 124,000.

| a second | 0.3.0 | `a8377d64` | target |
| --- | --- | --- | --- |
| Top rate | 188,000 | 205,000, on 5.9 cores | 350,000 |
| Descriptions of 2 KB, with 1M listings | 51,000 | 57,000 | 60,000 |
| A first load | 75,000 to 143,000 | 123,000 to 131,000 | 400,000 |

An update costs the primary 29 µs, so eight full cores would take 280,000. The target needs cheaper updates, and overlapping the flushes would not reach it.
A profile on four crowded cores had no one place to mend: merges 30%, flushes 25%, parsing 13%, HTTP 9%, the compiler 9% and the loop 6%. With one listing a request, HTTP had 26% and the loop 16%.
We changed nothing. Partitions are what divides this work.

## What less inlining costs

Nodes run with [less inlining](../warm-up.md#the-compilers-work-is-the-floor), so that they are fast sooner. These are two runs of each, on four crowded cores, about a minute after a load. The first two rows took turns, and so did the last two.

| `FreqInlineSize`, `InlineSmallCode` | top rate, thousands a second | thousands for a second of processor, less the compiler | searches for a second of processor, with the compiler |
| --- | --- | --- | --- |
| **100, 1000: as shipped** | 77, 70 | 35, 33 | 5,070, 6,220 |
| 325, 2500: the JVM's own | 101, 88 | 43, 39 | 2,780, 4,050 |
| 325, 1000 | 82, 87 | 37, 37 | |
| 100, 2500 | 91, 86 | 39, 37 | |

So the options cost writes about a sixth. I guessed that they cost searches too, but with the JVM's own the replica was still compiling, and far slower. They stay. Searches on a node that has run for long were not compared.

## A lone put's p99

It is 50 ms in both releases, where the median is 9. That is probably [the wait after a silence](../feeds-front-door.md#the-wait-after-a-silence), which keeps a late put from undoing a delete. We did not trace one.
