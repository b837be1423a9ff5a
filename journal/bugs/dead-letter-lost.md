# A refused dead letter was committed

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** A bad record near 1 MiB was in neither the index nor the dead letters, and its offset was committed.

**Cause.** The sink relied on Connect to await the report. Connect forgets a send that has already failed.

**Fix.** Before a partition advances, `DeadLetters` flushes the dead letters' producer, and fails the task unless that has counted no error. This covers what converters fail on too, which Connect never awaits.

**Test.** `KafkaTopicIT.aRefusedDeadLetterStopsTheTaskUntilThereIsRoomForIt`.

**What failed.** The first fix awaited the future that `report` returns, as the find advised, and the script still showed the bug. `RetryWithToleranceOperator.report` drops every finished future, failed or not, before it makes that one.

**Cost.** The producer comes from Connect's private fields. A dead-letter topic that is away for longer than `delivery.timeout.ms` stops the task.
