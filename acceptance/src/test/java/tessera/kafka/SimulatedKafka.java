package tessera.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.connect.sink.SinkRecord;
import tessera.kafka.Checkpoint.Layout;

/** What the brokers keep: one topic, the group's offsets, and the copies of the checkpoints. */
final class SimulatedKafka {
  static final String TOPIC = "listings";

  final List<NavigableMap<Long, SinkRecord>> logs = new ArrayList<>();
  final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
  final MockProducer<String, String> copies =
      new MockProducer<>(true, null, new StringSerializer(), new StringSerializer());

  /** Where an open transaction begins in each partition that has one. */
  final Map<Integer, Long> unstable = new HashMap<>();

  /** Those that have no leader. */
  final Set<TopicPartition> offline = new HashSet<>();

  private String topicId;

  void replaceTopic(Random random) {
    topicId = new Uuid(random.nextLong(), random.nextLong()).toString();
    logs.clear();
    committed.clear();
    for (int left = 1 + random.nextInt(2); left > 0; left--) {
      addPartition();
    }
  }

  void addPartition() {
    logs.add(new TreeMap<>());
  }

  Layout layout() {
    return new Layout(topicId, logs.size());
  }

  long end(int partition) {
    return endOf(logs.get(partition));
  }

  /** Compaction never removes a partition's last record. */
  static long endOf(NavigableMap<Long, SinkRecord> log) {
    return log.isEmpty() ? 0 : log.lastKey() + 1;
  }
}
