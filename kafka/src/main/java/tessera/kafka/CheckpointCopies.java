package tessera.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * A compacted topic with each partition's checkpoint. The committed ones go when they expire, when
 * their topic is deleted, and when an operator or 0.4.0's sink changes the offsets.
 */
final class CheckpointCopies implements AutoCloseable {
  /**
   * A task reads all of the topic, whose newest segment is never compacted. Confluent Cloud allows
   * none smaller.
   */
  private static final Map<String, String> SETTINGS =
      Map.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.CLEANUP_POLICY_COMPACT,
          TopicConfig.SEGMENT_BYTES_CONFIG,
          Integer.toString(50 << 20));

  private static final Pattern KEY = Pattern.compile("(\\S+) (\\d{1,9})");
  private static final String SUFFIX = "-tessera-checkpoints";

  private final Brokers brokers;
  private final TopicPartition log;
  private final Producer<String, String> producer;

  CheckpointCopies(Brokers brokers) {
    this.brokers = brokers;
    this.log = new TopicPartition(topicOf(brokers.group()), 0);
    this.producer = brokers.newProducer();
  }

  /** A group's name may have any characters, and a topic's may not. */
  static String topicOf(String group) {
    String legal = group.replaceAll("[^a-zA-Z0-9._-]", "_");
    legal = legal.substring(0, Math.min(legal.length(), 200));
    return (legal.equals(group) ? group : legal + Integer.toHexString(group.hashCode())) + SUFFIX;
  }

  /** Whether it is this sink's topic of copies, or another's. */
  static boolean areIn(TopicPartition partition) {
    return partition.topic().endsWith(SUFFIX);
  }

  /**
   * The first call makes the topic, with at least as many replicas as this one that the sink reads.
   */
  Map<TopicPartition, Checkpoint> load(String source) {
    Map<TopicPartition, String> lasts = new HashMap<>();
    try {
      brokers.createUnlessPresent(log.topic(), source, SETTINGS);
      brokers.read(
          log,
          0,
          brokers.endOffset(log),
          each ->
              partitionIn(each.key())
                  .ifPresent(
                      its ->
                          lasts.put(
                              its, each.value() == null ? "" : new String(each.value(), UTF_8))));
    } catch (AuthorizationException refused) {
      throw needsRights(refused);
    } catch (PolicyViolationException refused) {
      throw new ConnectException(
          "create the topic " + log.topic() + " with one partition and cleanup.policy=compact",
          refused);
    }
    if (brokers.expires(log.topic())) {
      throw new ConnectException(
          "give the topic " + log.topic() + " cleanup.policy=compact, or its checkpoints expire");
    }
    Map<TopicPartition, Checkpoint> copies = new HashMap<>();
    lasts.forEach((each, text) -> Checkpoint.parse(text).ifPresent(it -> copies.put(each, it)));
    return copies;
  }

  void save(Map<TopicPartition, Checkpoint> checkpoints) {
    List<Future<?>> sent = new ArrayList<>();
    try {
      checkpoints.forEach(
          (each, it) ->
              sent.add(
                  producer.send(
                      new ProducerRecord<>(
                          log.topic(),
                          log.partition(),
                          each.topic() + " " + each.partition(),
                          it.text()))));
      sent.forEach(ConnectedBrokers::await);
    } catch (AuthorizationException refused) {
      throw needsRights(refused);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private ConnectException needsRights(AuthorizationException refused) {
    return new ConnectException(
        "allow the sink's consumer Create, Read and Write on the topic " + log.topic(), refused);
  }

  /** Empty for a record that no sink has written. */
  private static Optional<TopicPartition> partitionIn(byte @Nullable [] key) {
    return Optional.ofNullable(key)
        .map(bytes -> KEY.matcher(new String(bytes, UTF_8)))
        .filter(Matcher::matches)
        .map(words -> new TopicPartition(words.group(1), Integer.parseInt(words.group(2))));
  }
}
