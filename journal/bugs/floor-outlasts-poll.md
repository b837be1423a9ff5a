# Records below the floor kept the sink from ever committing

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** 10,000 records below the version floor took over five minutes. Kafka evicted the task and delivered them again, without end.

**Cause.** Halving a batch down to each refused record took 2n - 1 requests, and nothing bounded `put`.

**Fix.** A delivery starts no batch after 5 s. The task commits what is done and seeks back to the rest. The size of a batch also stays small while records are refused, so n of them take about n requests.

**Test.** `KafkaVersionsIT.recordsBelowTheFloorAreCommittedAsTheyAreWorkedOff`.

Dropping the line that the refusal names was not built. It takes n requests too, but each carries the whole rest of the batch.
