package tessera.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import tessera.kafka.Checkpoint.End;
import tessera.kafka.Checkpoint.Layout;

/** The sink's own {@link Feed}, with a simulated worker and consumer around it. */
final class SimulatedTask implements Brokers, SinkTaskContext {
  private final SimulatedKafka kafka;
  private final List<NavigableMap<Long, SinkRecord>> logs;
  private final Feed feed;
  private final Map<TopicPartition, Long> positions = new HashMap<>();
  private final List<SinkRecord> polled = new ArrayList<>();

  /** What it had last seen when it stood still and lost its partitions, if it has. */
  private Layout layoutAtEviction;

  SimulatedTask(SimulatedKafka kafka, SinkConfig config, Index index, Set<TopicPartition> own) {
    this.kafka = kafka;
    logs = List.copyOf(kafka.logs);
    own.forEach(it -> positions.put(it, hasCommitted(it) ? kafka.committed.get(it).offset() : 0));
    feed = new Feed(this, config, this, new CheckpointCopies(this), index);
    feed.open(own);
  }

  void poll(IntSupplier mostOfAPartition) {
    for (var each : positions.entrySet()) {
      logs.get(each.getKey().partition()).tailMap(each.getValue()).values().stream()
          .filter(record -> record.kafkaOffset() < stableEnd(record.kafkaPartition()))
          .limit(mostOfAPartition.getAsInt())
          .forEach(
              record -> {
                polled.add(record);
                each.setValue(record.kafkaOffset() + 1);
              });
    }
  }

  void put() {
    try {
      feed.put(polled);
      polled.clear();
    } catch (CommitFailedException evicted) {
      feed.close(positions.keySet());
    }
  }

  void commitAll() {
    feed.saveCopies();
    Map<TopicPartition, OffsetAndMetadata> delivered = new HashMap<>();
    positions.forEach((each, offset) -> delivered.put(each, new OffsetAndMetadata(offset)));
    kafka.committed.putAll(feed.commits(delivered));
  }

  void evict() {
    layoutAtEviction = kafka.layout();
  }

  private long stableEnd(int partition) {
    return kafka.unstable.getOrDefault(partition, SimulatedKafka.endOf(logs.get(partition)));
  }

  boolean isBehind() {
    return feed.hasNewPartitions()
        || positions.keySet().stream().anyMatch(it -> position(it) < endOffset(it));
  }

  @Override
  public String group() {
    return "connect-tessera";
  }

  @Override
  public Producer<String, String> newProducer() {
    return kafka.copies;
  }

  @Override
  public void createUnlessPresent(String topic, String like, Map<String, String> config) {}

  @Override
  public void read(
      TopicPartition log, long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> action) {
    for (var copy : kafka.copies.history()) {
      action.accept(
          new ConsumerRecord<>(
              log.topic(), 0, 0, copy.key().getBytes(UTF_8), copy.value().getBytes(UTF_8)));
    }
  }

  @Override
  public long firstRemoved(TopicPartition partition, long from, long to) {
    throw new UnsupportedOperationException("no task of this test falls a day behind");
  }

  @Override
  public Layout layout(String topic) {
    return layoutAtEviction == null ? kafka.layout() : layoutAtEviction;
  }

  @Override
  public OptionalLong leastIfCompacted(String topic, List<String> names) {
    return OptionalLong.of(86_400_000);
  }

  @Override
  public boolean expires(String topic) {
    return false;
  }

  @Override
  public Set<TopicPartition> offline(Collection<TopicPartition> partitions) {
    return partitions.stream().filter(kafka.offline::contains).collect(toSet());
  }

  @Override
  public long startOffset(TopicPartition partition) {
    return 0;
  }

  @Override
  public Map<TopicPartition, End> ends(
      Collection<TopicPartition> partitions, IsolationLevel isolation, long nowMillis) {
    assertThat(offline(partitions)).as("those that would keep the task waiting").isEmpty();
    return partitions.stream()
        .collect(
            toMap(
                each -> each,
                each ->
                    new End(
                        isolation == IsolationLevel.READ_COMMITTED
                            ? stableEnd(each.partition())
                            : endOffset(each),
                        nowMillis,
                        End.ANY_EPOCH)));
  }

  @Override
  public long endOffset(TopicPartition partition) {
    return SimulatedKafka.endOf(logs.get(partition.partition()));
  }

  @Override
  public long newestTimestampBefore(TopicPartition partition, long offset, long limitMillis) {
    throw new UnsupportedOperationException("no cluster of this test is restored");
  }

  @Override
  public long position(TopicPartition partition) {
    return positions.get(partition);
  }

  @Override
  public Map<TopicPartition, Checkpoint> checkpoints(String topic, Layout layout) {
    Map<TopicPartition, Checkpoint> found = new HashMap<>();
    kafka.committed.forEach((each, at) -> Checkpoint.in(at).ifPresent(it -> found.put(each, it)));
    return found;
  }

  @Override
  public boolean hasCommitted(TopicPartition partition) {
    return kafka.committed.containsKey(partition);
  }

  @Override
  public void commit(TopicPartition partition, Checkpoint checkpoint) {
    if (layoutAtEviction != null) {
      throw new CommitFailedException();
    }
    kafka.committed.put(partition, checkpoint.committedAt(checkpoint.position().offset()));
  }

  /** An evicted task is taken to have stood still just after this, so that it still writes. */
  @Override
  public void commitAll(Map<TopicPartition, Checkpoint> checkpoints) {
    if (layoutAtEviction == null) {
      checkpoints.forEach(this::commit);
    }
  }

  @Override
  public Map<String, String> configs() {
    return Map.of();
  }

  @Override
  public void offset(Map<TopicPartition, Long> offsets) {
    positions.putAll(offsets);
  }

  @Override
  public void offset(TopicPartition partition, long offset) {
    positions.put(partition, offset);
  }

  @Override
  public void timeout(long millis) {}

  @Override
  public Set<TopicPartition> assignment() {
    return positions.keySet();
  }

  @Override
  public void pause(TopicPartition... partitions) {}

  @Override
  public void resume(TopicPartition... partitions) {}

  @Override
  public void requestCommit() {}

  @Override
  public PluginMetrics pluginMetrics() {
    throw new UnsupportedOperationException();
  }
}
