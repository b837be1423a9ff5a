package tessera.kafka;

import org.apache.kafka.connect.sink.SinkRecord;

/** A record, with its partition's checkpoint and the time by which a task had read it. */
record Reading(SinkRecord record, Checkpoint checkpoint, long atMillis) {
  /** Whether it comes again because the cluster has lost writes. */
  boolean wasLost() {
    return record.originalKafkaOffset() < checkpoint.lostUpTo();
  }

  /** Whether 0.4.0's sink may have sent it, with no origin. */
  boolean isInherited() {
    return record.originalKafkaOffset() < checkpoint.inheritedUpTo();
  }
}
