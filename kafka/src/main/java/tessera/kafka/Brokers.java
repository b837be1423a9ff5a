package tessera.kafka;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import tessera.kafka.Checkpoint.End;
import tessera.kafka.Checkpoint.Layout;

/** What a task asks of Kafka. */
interface Brokers {
  String group();

  Producer<String, String> newProducer();

  /** It gets one partition, and as many replicas as the other topic, or three if there is room. */
  void createUnlessPresent(String topic, String like, Map<String, String> config);

  /** Passes on the records from one offset up to another, as they are in Kafka. */
  void read(
      TopicPartition partition,
      long from,
      long to,
      Consumer<ConsumerRecord<byte[], byte[]>> action);

  /**
   * The first offset of a range that Kafka has removed, or else its end. A transaction's marker and
   * an aborted record are there, though no reader is given them.
   */
  long firstRemoved(TopicPartition partition, long from, long to);

  Layout layout(String topic);

  /** The least of these settings of a topic. Empty unless it is compacted. */
  OptionalLong leastIfCompacted(String topic, List<String> names);

  /** Whether retention removes the topic's records. False if that may not be asked. */
  boolean expires(String topic);

  /** Those of these partitions that have no leader, and so answer nothing. */
  Set<TopicPartition> offline(Collection<TopicPartition> partitions);

  long startOffset(TopicPartition partition);

  Map<TopicPartition, End> ends(
      Collection<TopicPartition> partitions, IsolationLevel isolation, long nowMillis);

  /** Past any open transaction. */
  long endOffset(TopicPartition partition);

  /** The greatest timestamp before an offset, or 0 if there is none or it is past the limit. */
  long newestTimestampBefore(TopicPartition partition, long offset, long limitMillis);

  /** Past all that was delivered, and all that Connect or the consumer has passed over. */
  long position(TopicPartition partition);

  /** Those of all of a topic's partitions, whichever task has them. */
  Map<TopicPartition, Checkpoint> checkpoints(String topic, Layout layout);

  boolean hasCommitted(TopicPartition partition);

  default void commit(TopicPartition partition, Checkpoint checkpoint) {
    commitAll(Map.of(partition, checkpoint));
  }

  void commitAll(Map<TopicPartition, Checkpoint> checkpoints);
}
