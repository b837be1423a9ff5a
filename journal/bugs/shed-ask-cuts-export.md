# One shed ask cut a whole export of several partitions

**Found by** a [benchmark of four partitions](../runs/partitions-on-one-machine.md), which printed `exports failed 36` with no reasons or times. The benchmark now prints both, with the warm-up's failures apart.

**Cause.** A gathered export asks for each 64 KiB anew, and each ask passes the queue that sheds searches. If one was shed and no second node took it, the stream was cut with `overloaded`.
An export of one partition passes such a queue only once, before it begins.

**Fix.** `ExportRetries` repeats a wave that got a retryable refusal, for 10 s, with pauses that double from 5 to 500 ms. Partitions keep nothing between asks, so a repeat is safe. An expired snapshot still cuts the export at once.

**Measured** once each, on a crowded machine, with far more searches than the cold nodes could answer:

    bin/tessera-bench run --partitions 2 --replicas 1 --primary-cores 1 --replica-cores 1 --driver-cores 2 --listings 200000 \
      --updates 3000 --searches 2000 --exports 2 --steady --warm-up 20s --duration 20s

| | before | after |
| --- | --- | --- |
| Exports failed in the warm-up | 69 | 0 |
| Exports failed after it | 86 | 0 |
| Listings exported a second, of the wanted 40,000 | 130 | 1,570 |
| Searches missed | 73% | 67% |

All 155 failures were shed asks. We had also suspected expired pins and merges, and neither showed.
The large run was not repeated. It missed no search in its window, so we infer that its 36 were shed in the warm-up.

**Options not built.**
- Letting an export's asks skip the queue would not help with a partition that lags for a moment.
- Repeating only the refused partition's ask would waste less when there are many partitions, but the other replies would have to be held and counted meanwhile.

**Test.** `GatheredExportTest`. Four of its five cases failed before.

**Cost.** When a whole partition is down, an export hears `lagging` about 10 s later, and holds its thread, slot and pin until then.
