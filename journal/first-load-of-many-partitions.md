# What bounded the first load of twenty partitions

**Problem.** 400M listings must pass one primary at 222,000 a second. [Four partitions on one machine](runs/partitions-on-one-machine.md) took 131,000.

I expected the primary's processor or the builders' merges to be the limit. Neither was. The figures below are single runs on virtual machines of 8 cores, with three loaders.

| build | partitions | listings a second | what bounded it |
| --- | --- | --- | --- |
| Before | 2 | 70,000 to 87,000 | The primary received 545 MB/s, nearly all of it batches that it refused. |
| `d8df4f4e`: the loaders have a window | 20 | 205,000; 250,000 to 330,000 while all three ran | The primary's shedding. It and each builder used about one core of eight. |
| `787b0ee2`: with all the changes below | 24 | **543,000**: 400M in 737 s | Probably the primary's link, with 300 MB/s each way. A round took 85 to 160 ms, and a batch about 400. |

The last row has more partitions and four changes at once. Each run costs the time of some fifty machines, so they were not timed apart.

## Refused batches filled the link

Each loader kept 96 batches of 550 KB in flight, and sent a refused one again after 50 ms. The primary took 64 MiB, and it refuses a batch only once the body has arrived.
The loaders now share one allowance, and `SendWindow` shrinks it at a refusal.

## Shedding was sized for one flush

`WriteBacklog` refused batches once the oldest had waited 250 ms and 4 MiB lay behind it. A round waits for the slowest of forty nodes, and a batch waits for up to two rounds: 223 ms on average.
So 5% of the batches were refused, and the windows settled at some 53,000 listings. By Little's law that is the rate that we saw.

The same rule refused 7.6% of the batches at a steady 60,000 updates a second, when searches had slowed the answers to 200 ms.

| option | |
| --- | --- |
| Wait longer than 250 ms | Any figure fits only one network, and one partition would answer overload later. |
| Overlap rounds | [Not built](overlapping-rounds.md). |
| **Always let in 6 MiB for each further partition**, and take 8 MiB for each, up to 256 | Chosen. A round's time is mostly fixed, so larger rounds are nearly free. |

The price is that an overloaded cluster of many partitions queues for longer before it refuses. Four partitions on four shared cores answered a load's batches in 1.1 to 1.8 s.
A node that forwards still holds only 64 MiB, since its connection would drop more.

## The loaders ended apart

Windows that react to refusals drift apart: in one period the three loaders had 122,000, 75,000 and 69,000 a second. The last then ends alone, with a third of the allowance.
A queue of work that they share would need a server. But an answer's seq counts the batches of all of them, so each knows its lead over the mean, and gives up a place for every eight batches of it.
In the load of 400M the three ended within a second of each other.

## Left

`tessera import` keeps 8 MiB in flight, whatever the partitions. By arithmetic, 220 ms a batch then allow some 70,000 listings a second, so a large load needs several imports at once.
