# An open transaction let older records of moved keys win

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 3 runs of 3.

**How it showed.** The topic grew twice while another producer's transaction was open. 25 of 50 keys kept the older record, though all clocks were right.

**Cause.** The sink took a partition's last stable offset for its end, and so held that the records beyond it were sent later. They had been sent already.

**Fix.** The end is the high watermark.

**Test.** The simulated Kafka of `KafkaModelIT` now has transactions.

**Cost.** One more request in each poll.
