# A node with an old disk refused new features for good

**Found by** a model that recorded an upgrade under faults.

**How it showed.** A node returned with a disk from before the formats rose. While it caught up, it answered `invalid=skip` and the settling of a key with a 400, "needs every node to run this release". The client gave up batches, of which some had committed.

**Cause.** `WriteForwarder` judged by the node's own configuration, however old. Changes of the configuration had the same fault.

**Fix.** Only a node that serves gives that refusal. Any other gives a retryable one. A serving node can still be up to `--max-lag` behind the moment when the formats rise.

**Test.** `ConfigTest.aDiskFromBeforeTheFormatsRoseRefusesNothingForGood` failed before, for all three.
