# A patch of an absent listing left no trace

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** With `operation=patch`, a record for a new or deleted key was in neither the index nor the dead letters.

**Cause.** The sink ignored the answer's `missing`.

**Fix.** Such a patch gets a dead letter. Where that would stop the task, it gets a line in the worker's log.

**Test.** `KafkaVersionsIT.aPatchThatFindsNoListingGetsADeadLetter`.

**Not built.** Creating the listing would make one of a stock count alone, and its version would bar the older put with the rest. Stopping the task would refuse ordinary use: with patches and puts in two topics, a patch may come first, and the cluster holds it for its put.

**Cost.** A replay gives dead letters for the patches of listings that were deleted since.
