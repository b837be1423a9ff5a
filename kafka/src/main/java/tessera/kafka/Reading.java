package tessera.kafka;

import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * A record, with its partition's checkpoint and the time by which a task had read it.
 *
 * @param hasFastClock it is known to have been sent before the time that it names
 */
record Reading(SinkRecord record, Checkpoint checkpoint, long atMillis, boolean hasFastClock) {
  Reading(SinkRecord record, Checkpoint checkpoint, long atMillis) {
    this(record, checkpoint, atMillis, false);
  }

  Reading withFastClock() {
    return new Reading(record, checkpoint, atMillis, true);
  }

  TopicPartition partition() {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }

  /** Whether it comes again because the cluster has lost writes. */
  boolean wasLost() {
    return record.originalKafkaOffset() < checkpoint.lostUpTo();
  }

  /** Whether 0.4.0's sink may have sent it, with no origin. */
  boolean isInherited() {
    return record.originalKafkaOffset() < checkpoint.inheritedUpTo();
  }
}
