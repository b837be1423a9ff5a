# What was recorded earlier and never explained

## A long run without a result, and memory that was not shown to be flat

Neither showed. `700c94b4` ran this on a machine with 32 cores that other work kept at a load of 14 to 130:

    bin/tessera-bench run --listings 4000000 --updates 60000 --steady --searches 500 --exports 1 --replicas 2 \
        --primary-cores 8 --replica-cores 6 --warm-up 1m --duration 30m

It took 101.8M updates, 56,000 a second on average and 60,000 once the other load had eased. None of 6,024 checked answers was wrong, and no export failed.
A change was searchable in 746 ms at the 99th percentile, and in 2.6 s at worst.

Over the last 24 minutes the primary had 5.9 to 8.2 GB of anonymous memory with no trend, 1,160 to 1,730 descriptors, 254 to 417 files and 6.3 to 12 GB of disk.

## Simulation

Seeds 0 to 19,999 passed on `c2a8421c`. On `92e31f92` one had failed, [through a fault of the test](bugs/impatient-simulated-seller.md).

## Failures at 70% of the peak

They showed, in both releases, and they are shedding. The replica's `tessera_requests_total` was read during the try at 70%, in the six runs of [the final timing](runs/cost-of-the-fixes.md#the-final-code) and in two on a busy machine.
Every search that failed had the code `overloaded`, and no checked answer was wrong. On the idle machine `7a438ea` shed 1.4% in one run of three, and `c8d797f7` shed 0.5% in one of three. On the busy one, both runs shed 2 to 5%. What delays those searches was not traced.

## Many nodes

A failover of 12.8 s, a restart that chose no primary and wrong answers to unknown words did not show with 104 nodes of `92e31f92` on that machine. They were recorded at 286 and 1,000, which one machine cannot hold.
So that 107 JVMs could share 32 cores, each had `-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2`.

    bin/tessera-bench faults --dir D --replicas 103 --listings 20000 --updates 500 --reads 200 --heal-within 3m kill:primary all-killed

| fault | epochs | write gap | healed in |
| --- | --- | --- | --- |
| The primary was killed | 1 | 528 ms, and none of 2,189 reads was refused | 12 s |
| All were killed | 1 | 30 s, with the JVMs' starts | 56 s |

The checker found no violation in 5,362 batches and 23,029 reads, and the end state was exact.

    bin/tessera cluster up --dir D --replicas 103 --base-port 7400
    bin/tessera-bench run --to localhost:7400 --workload reference --listings 50000 --updates 500 --searches 1500 --warm-up 20s --duration 90s

That is the workload which had shown the wrong answers, with the checker strict again. None of 1,763 checked answers was wrong.

An earlier try of the fault run on `700c94b4`, with the full compiler, twice the updates and other work beside it, reached a load of 650. A killed primary stopped writes for 2.9 s.
After all were killed, the cluster went through five epochs and had not healed in 180 s. The lack of CPU is the likely cause, and was not shown to be.
