package tessera.kafka;

import org.apache.kafka.connect.sink.SinkRecord;

/** A record, with its partition's checkpoint and the time by which a task had read it. */
record Reading(SinkRecord record, Checkpoint checkpoint, long atMillis) {
  /** Whether it comes again because the cluster has lost writes. */
  boolean wasLost() {
    return record.originalKafkaOffset() < checkpoint.lostUpTo();
  }

  /** Whether 0.4.0's sink has sent it. It undoes nothing only if it is sent as it was then. */
  boolean isInherited() {
    return record.originalKafkaOffset() < checkpoint.given().inheritedUpTo();
  }
}
