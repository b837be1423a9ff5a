package tessera.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import tessera.kafka.Checkpoint.Layout;

/** What a task asks of Kafka. It uses the settings of its consumer, and needs none of its own. */
final class Brokers implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Consumer<?, ?> consumer;
  private final Admin admin;

  Brokers(SinkTaskContext context, SinkConfig connector) {
    consumer = ConnectInternals.consumer(context);
    AbstractConfig worker = ConnectInternals.workerConfig(context);
    Map<String, Object> settings = new HashMap<>();
    String servers = AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG;
    settings.put(servers, worker.getList(servers));
    settings.putAll(worker.originalsWithPrefix("consumer."));
    settings.putAll(connector.originalsWithPrefix("consumer.override."));
    settings.remove(AdminClientConfig.CLIENT_ID_CONFIG);
    settings.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis());
    settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis());
    admin = Admin.create(settings);
  }

  Layout layout(String topic) {
    TopicDescription described =
        requireNonNull(await(admin.describeTopics(Set.of(topic)).allTopicNames()).get(topic));
    return new Layout(described.topicId().toString(), described.partitions().size());
  }

  /** Empty unless the topic is compacted. */
  OptionalLong deleteRetentionMillis(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config;
    try {
      config = requireNonNull(await(admin.describeConfigs(Set.of(resource)).all()).get(resource));
    } catch (AuthorizationException refused) {
      throw new ConnectException(
          "allow the sink's consumer DescribeConfigs on the topic " + topic, refused);
    }
    String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    String millis = config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value();
    return policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)
        ? OptionalLong.of(Long.parseLong(millis))
        : OptionalLong.empty();
  }

  long startOffset(TopicPartition partition) {
    return find(partition, OffsetSpec.earliest()).offset();
  }

  Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> partitions) {
    return find(partitions, OffsetSpec.latest()).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, each -> each.getValue().offset()));
  }

  /** The greatest timestamp before an offset, or 0 if there is none or it is past the limit. */
  long newestTimestampBefore(TopicPartition partition, long offset, long limitMillis) {
    long reached = 0;
    long unreached = offset == 0 ? 0 : limitMillis + 2;
    while (unreached - reached > 1) {
      long middle = reached + (unreached - reached) / 2;
      long first = find(partition, OffsetSpec.forTimestamp(middle)).offset();
      if (first >= 0 && first < offset) {
        reached = middle;
      } else {
        unreached = middle;
      }
    }
    return reached > limitMillis ? 0 : reached;
  }

  /** Past all that was delivered, and all that Connect or the consumer has passed over. */
  long position(TopicPartition partition) {
    return consumer.position(partition, TIMEOUT);
  }

  /** Those of all of a topic's partitions, whichever task has them. */
  Map<TopicPartition, Checkpoint> checkpoints(String topic, Layout layout) {
    Set<TopicPartition> partitions =
        IntStream.range(0, layout.partitions())
            .mapToObj(number -> new TopicPartition(topic, number))
            .collect(toSet());
    Map<TopicPartition, Checkpoint> found = new HashMap<>();
    consumer
        .committed(partitions, TIMEOUT)
        .forEach((each, offset) -> Checkpoint.in(offset).ifPresent(it -> found.put(each, it)));
    return found;
  }

  boolean hasCommitted(TopicPartition partition) {
    return consumer.committed(Set.of(partition), TIMEOUT).get(partition) != null;
  }

  void commit(TopicPartition partition, Checkpoint checkpoint) {
    consumer.commitSync(asOffsets(Map.of(partition, checkpoint)), TIMEOUT);
  }

  /** Keeps them in a second group, where neither an operator nor 0.4.0's sink overwrites them. */
  void saveCopies(Map<TopicPartition, Checkpoint> checkpoints) {
    if (!checkpoints.isEmpty()) {
      await(admin.alterConsumerGroupOffsets(groupOfCopies(), asOffsets(checkpoints)).all());
    }
  }

  Optional<Checkpoint> copy(TopicPartition partition) {
    return Checkpoint.in(
        await(admin.listConsumerGroupOffsets(groupOfCopies()).partitionsToOffsetAndMetadata())
            .get(partition));
  }

  /** Connect pauses and stops a task by waking its consumer, and must get that signal itself. */
  void passOnWakeup() {
    consumer.wakeup();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private String groupOfCopies() {
    return consumer.groupMetadata().groupId() + "-checkpoints";
  }

  private static Map<TopicPartition, OffsetAndMetadata> asOffsets(
      Map<TopicPartition, Checkpoint> checkpoints) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    checkpoints.forEach((each, it) -> offsets.put(each, it.committedAt(it.position().offset())));
    return offsets;
  }

  private ListOffsetsResultInfo find(TopicPartition partition, OffsetSpec spec) {
    return requireNonNull(find(Set.of(partition), spec).get(partition));
  }

  private Map<TopicPartition, ListOffsetsResultInfo> find(
      Collection<TopicPartition> partitions, OffsetSpec spec) {
    Map<TopicPartition, OffsetSpec> asked =
        partitions.stream().collect(toMap(each -> each, each -> spec));
    return await(
        admin.listOffsets(asked, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED)).all());
  }

  private static <T> T await(KafkaFuture<T> answer) {
    try {
      return answer.get();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException known ? known : new KafkaException(e.getCause());
    }
  }
}
