package tessera.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.kafka.Checkpoint.End;
import tessera.kafka.Checkpoint.Layout;

/** Kafka itself. It uses the settings of the task's consumer, and needs none of its own. */
final class ConnectedBrokers implements Brokers, AutoCloseable {
  /** With fewer, one lost broker could hold up partitions that it has no part of. */
  private static final int USUAL_REPLICAS = 3;

  private static final Logger LOG = LoggerFactory.getLogger(ConnectedBrokers.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Consumer<?, ?> consumer;
  private final Map<String, Object> settings = new HashMap<>();
  private final Admin admin;

  /** Belongs to no group. */
  private final Consumer<byte[], byte[]> reader;

  /** Made at the first gap that needs it. */
  private @Nullable BatchReader batches;

  ConnectedBrokers(SinkTaskContext context, SinkConfig connector) {
    consumer = ConnectInternals.consumer(context);
    AbstractConfig worker = ConnectInternals.workerConfig(context);
    String servers = AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG;
    settings.put(servers, worker.getList(servers));
    settings.putAll(worker.originalsWithPrefix("consumer."));
    settings.putAll(connector.originalsWithPrefix("consumer.override."));
    settings.keySet().removeIf(name -> name.startsWith("group."));
    settings.remove(ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG);
    settings.remove(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG);
    settings.remove(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG);
    settings.remove(AdminClientConfig.CLIENT_ID_CONFIG);
    settings.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis());
    settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis());
    admin = Admin.create(settings);
    Map<String, Object> reading = new HashMap<>(settings);
    reading.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    reading.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    reading.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 0);
    reader = new KafkaConsumer<>(reading, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  @Override
  public String group() {
    return consumer.groupMetadata().groupId();
  }

  @Override
  public Producer<String, String> newProducer() {
    Map<String, Object> writing = new HashMap<>(settings);
    writing.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, TIMEOUT.toMillis());
    writing.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, 2 * (int) TIMEOUT.toMillis());
    // A new partition may refuse the first batch and take the second.
    writing.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
    return new KafkaProducer<>(writing, new StringSerializer(), new StringSerializer());
  }

  @Override
  public void createUnlessPresent(String topic, String like, Map<String, String> config) {
    try {
      describe(topic);
    } catch (UnknownTopicOrPartitionException absent) {
      // A partition that is being reassigned has more.
      int replicas =
          describe(like).partitions().stream()
              .mapToInt(it -> it.replicas().size())
              .min()
              .orElseThrow();
      int brokers = await(admin.describeCluster().nodes()).size();
      int safe = Math.max(replicas, Math.min(USUAL_REPLICAS, brokers));
      var wanted = new NewTopic(topic, 1, (short) safe).configs(config);
      await(admin.createTopics(List.of(wanted)).all());
    }
  }

  @Override
  public void read(
      TopicPartition partition,
      long from,
      long to,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
    if (from >= to) {
      return;
    }
    reader.assign(List.of(partition));
    reader.seek(partition, from);
    long movedAtNanos = System.nanoTime();
    for (long reached = from; reached < to; ) {
      reader.poll(Duration.ofMillis(100)).records(partition).stream()
          .filter(each -> each.offset() < to)
          .forEach(action);
      long position = reader.position(partition);
      if (position > reached) {
        reached = position;
        movedAtNanos = System.nanoTime();
      } else if (System.nanoTime() - movedAtNanos > TIMEOUT.toNanos()) {
        throw new TimeoutException("could not read " + partition + " from offset " + reached);
      }
    }
  }

  @Override
  public long firstRemoved(TopicPartition partition, long from, long to) {
    TopicDescription topic = describe(partition.topic());
    Node leader =
        topic.partitions().stream()
            .filter(each -> each.partition() == partition.partition() && hasLeader(each))
            .findAny()
            .orElseThrow(() -> new LeaderNotAvailableException(partition + " has no leader"))
            .leader();
    try {
      if (batches == null) {
        batches = new BatchReader(settings, TIMEOUT);
      }
      return batches.firstRemoved(
          leader, new TopicIdPartition(topic.topicId(), partition), from, to);
    } catch (LinkageError otherKafka) {
      LOG.warn(
          "The sink cannot tell transactions from compaction on this worker: use Apache Kafka 4.4's. {}",
          otherKafka.toString());
      return firstUnreadable(partition, from, to);
    }
  }

  private long firstUnreadable(TopicPartition partition, long from, long to) {
    Set<Long> offsets = new HashSet<>();
    read(partition, from, to, each -> offsets.add(each.offset()));
    return LongStream.range(from, to)
        .filter(each -> !offsets.contains(each))
        .findFirst()
        .orElse(to);
  }

  @Override
  public Layout layout(String topic) {
    TopicDescription described = describe(topic);
    return new Layout(described.topicId().toString(), described.partitions().size());
  }

  @Override
  public OptionalLong leastIfCompacted(String topic, List<String> names) {
    Config config;
    try {
      config = configOf(topic);
    } catch (AuthorizationException refused) {
      throw new ConnectException(
          "allow the sink's consumer DescribeConfigs on the topic " + topic, refused);
    }
    String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    return policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)
        ? names.stream().mapToLong(name -> Long.parseLong(config.get(name).value())).min()
        : OptionalLong.empty();
  }

  @Override
  public boolean expires(String topic) {
    try {
      Config config = configOf(topic);
      return config
              .get(TopicConfig.CLEANUP_POLICY_CONFIG)
              .value()
              .contains(TopicConfig.CLEANUP_POLICY_DELETE)
          && Stream.of(TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG)
              .anyMatch(name -> !config.get(name).value().equals("-1"));
    } catch (AuthorizationException unknown) {
      return false;
    }
  }

  @Override
  public Set<TopicPartition> offline(Collection<TopicPartition> partitions) {
    Set<String> topics = partitions.stream().map(TopicPartition::topic).collect(toSet());
    return await(admin.describeTopics(topics).allTopicNames()).values().stream()
        .flatMap(
            topic ->
                topic.partitions().stream()
                    .filter(each -> !hasLeader(each))
                    .map(each -> new TopicPartition(topic.name(), each.partition())))
        .filter(partitions::contains)
        .collect(toSet());
  }

  @Override
  public long startOffset(TopicPartition partition) {
    return find(partition, OffsetSpec.earliest()).offset();
  }

  @Override
  public Map<TopicPartition, End> ends(
      Collection<TopicPartition> partitions, IsolationLevel isolation, long nowMillis) {
    return find(partitions, OffsetSpec.latest(), isolation).entrySet().stream()
        .collect(
            toMap(
                Map.Entry::getKey,
                each ->
                    new End(
                        each.getValue().offset(),
                        nowMillis,
                        each.getValue().leaderEpoch().orElse(End.ANY_EPOCH))));
  }

  @Override
  public long endOffset(TopicPartition partition) {
    return find(partition, OffsetSpec.latest()).offset();
  }

  @Override
  public long newestTimestampBefore(TopicPartition partition, long offset, long limitMillis) {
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

  @Override
  public long position(TopicPartition partition) {
    return consumer.position(partition, TIMEOUT);
  }

  @Override
  public Map<TopicPartition, Checkpoint> checkpoints(String topic, Layout layout) {
    Map<TopicPartition, Checkpoint> found = new HashMap<>();
    consumer
        .committed(layout.partitionsOf(topic), TIMEOUT)
        .forEach((each, offset) -> Checkpoint.in(offset).ifPresent(it -> found.put(each, it)));
    return found;
  }

  @Override
  public boolean hasCommitted(TopicPartition partition) {
    return consumer.committed(Set.of(partition), TIMEOUT).get(partition) != null;
  }

  @Override
  public void commitAll(Map<TopicPartition, Checkpoint> checkpoints) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    checkpoints.forEach((each, it) -> offsets.put(each, it.committedAt(it.position().offset())));
    consumer.commitSync(offsets, TIMEOUT);
  }

  /** Connect pauses and stops a task by waking its consumer, and must get that signal itself. */
  void passOnWakeup() {
    consumer.wakeup();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    reader.close();
    if (batches != null) {
      batches.close();
    }
  }

  private static boolean hasLeader(TopicPartitionInfo partition) {
    return partition.leader() != null && !partition.leader().isEmpty();
  }

  private Config configOf(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return requireNonNull(await(admin.describeConfigs(Set.of(resource)).all()).get(resource));
  }

  private TopicDescription describe(String topic) {
    return requireNonNull(await(admin.describeTopics(Set.of(topic)).allTopicNames()).get(topic));
  }

  private ListOffsetsResultInfo find(TopicPartition partition, OffsetSpec spec) {
    return requireNonNull(
        find(Set.of(partition), spec, IsolationLevel.READ_UNCOMMITTED).get(partition));
  }

  private Map<TopicPartition, ListOffsetsResultInfo> find(
      Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation) {
    Map<TopicPartition, OffsetSpec> asked =
        partitions.stream().collect(toMap(each -> each, each -> spec));
    return await(admin.listOffsets(asked, new ListOffsetsOptions(isolation)).all());
  }

  static <T> T await(Future<T> answer) {
    try {
      return answer.get();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException known ? known : new KafkaException(e.getCause());
    }
  }
}
