# A rewound Kafka partition outranked later records

**Found by** the model that tested the sink's checkpoints.

**How it showed.** After two growths and a rewind of partition 0 alone, 44 of 100 listings went back.

**Cause.** Any partition with no checkpoint was taken for an added one, and raised above the others.

**Fix.** A version now goes with the number of partitions under which it was given, and raises only the partitions that were added since.

**Test.** `CheckpointTest.onlyAPartitionThatWasAddedSinceIsRaisedAboveAVersion`, and the rewind in `KafkaTopicIT.noChangeIsLostWhenKeysMoveInAnIndexThatWasFedByOffsets`.
