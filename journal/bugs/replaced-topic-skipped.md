# A paused sink skipped the start of a replaced topic

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** 1,000 of the new topic's 1,500 records never reached the index.

**Cause.** The consumer keeps its positions by the name of the topic.

**Fix.** A checkpoint has the topic's id, which is compared after every poll. A new topic is read from its start.

**Test.** `KafkaTopicIT.aReplacedTopicIsReadFromItsStart`, paused, running, and with the worker down.

The options and the costs are in [the design](../kafka-checkpoints.md).
