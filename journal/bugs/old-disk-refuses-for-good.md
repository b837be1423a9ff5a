# A node with an old disk refused new features for good

**Found by** a model that recorded an upgrade under faults.

**How it showed.** A node returned with a disk from before the formats rose. While it caught up, it answered `invalid=skip` and the settling of a key with a 400, "needs every node to run this release". The client gave up batches, of which some had committed.

**Cause.** `WriteForwarder` judged by the node's own configuration, however old. Changes of the configuration had the same fault.

**Fix.** The first one let only a serving node give that refusal, and had a test in `ConfigTest`; both are in `58ce59d5`. In 0.5.0 the refusals are gone with the support for 0.3.0 beside it, and no forwarding node judges by the formats.
