# What was recorded earlier and never explained

## A long run without a result, and memory that was not shown to be flat

Neither showed. `700c94b4` ran this on a machine with 32 cores that other work kept at a load of 14 to 130:

    bin/tessera-bench run --listings 4000000 --updates 60000 --steady --searches 500 --exports 1 --replicas 2 \
        --primary-cores 8 --replica-cores 6 --warm-up 1m --duration 30m

It took 101.8M updates, 56,000 a second on average and 60,000 once the other load had eased. None of 6,024 checked answers was wrong, and no export failed.
A change was searchable in 746 ms at the 99th percentile, and in 2.6 s at worst.

Over the last 24 minutes the primary had 5.9 to 8.2 GB of anonymous memory with no trend, 1,160 to 1,730 descriptors, 254 to 417 files and 6.3 to 12 GB of disk.

## Many nodes

A first try with 104 nodes on that machine said little, since the load reached 650.

    bin/tessera-bench faults --dir D --replicas 103 --listings 20000 --updates 1000 --reads 200 --heal-within 3m kill:primary all-killed

A killed primary stopped writes for 2.9 s, and none of 11,904 reads was refused. After all were killed, the cluster had not healed in 180 s, and had gone through five epochs. The history was not checked.
