package tessera.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.client.RefusedException;
import tessera.client.TesseraException;

/**
 * Gives each poll to a {@link Feed}, and has Connect deliver it again until that has succeeded.
 *
 * <p>Its name must differ from that of 0.4.0's task. A worker with that plug-in then fails to start
 * one, where it would take over partitions and have all its writes dropped as stale.
 */
public final class ListingSinkTask extends SinkTask {
  private static final Logger LOG = LoggerFactory.getLogger(ListingSinkTask.class);

  /** For retries, for commits, and for checking the cluster and the topic while no record comes. */
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** The refusals that come of a change between two of the sink's own requests. */
  private static final Set<String> RACES =
      Set.of("snapshot_expired", "write_lost", "precondition_failed");

  /** The cluster is {@code unavailable} with these words until its floor is raised. */
  private static final String NEEDS_OPERATOR = "remembered deletes take their share of the disk";

  private @Nullable ConnectedBrokers brokers;
  private @Nullable CheckpointCopies copies;
  private @Nullable Index index;
  private @Nullable Feed feed;
  private long fedAtNanos;
  private long commitAskedAtNanos;
  private boolean uncommitted;

  @Override
  public String version() {
    return TesseraSinkConnector.VERSION;
  }

  @Override
  public void start(Map<String, String> settings) {
    var config = new SinkConfig(settings);
    index = new Index(config);
    brokers = new ConnectedBrokers(context, config);
    copies = new CheckpointCopies(brokers);
    feed = new Feed(context, config, brokers, copies, index);
    fedAtNanos = System.nanoTime();
    commitAskedAtNanos = fedAtNanos;
    context.timeout(PERIOD.toMillis());
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    requireNonNull(feed).open(partitions);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    context.timeout(PERIOD.toMillis());
    try {
      if (!records.isEmpty() || requireNonNull(feed).hasNewPartitions() || isDue(fedAtNanos)) {
        fedAtNanos = System.nanoTime();
        requireNonNull(feed).put(records);
        commitSoon(!records.isEmpty());
      }
    } catch (WakeupException signal) {
      requireNonNull(brokers).passOnWakeup();
      tryAgain(records, signal);
    } catch (RefusedException refusal) {
      if (!RACES.contains(refusal.code())) {
        throw new ConnectException(refusal.getMessage(), refusal);
      }
      tryAgain(records, refusal);
    } catch (TesseraException
        | org.apache.kafka.common.errors.RetriableException
        | TopicExistsException
        | CommitFailedException
        | RebalanceInProgressException passing) {
      tryAgain(records, passing);
    }
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> delivered) {
    trySaveCopies();
    return requireNonNull(feed).commits(delivered);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    trySaveCopies();
    requireNonNull(feed).close(partitions);
  }

  @Override
  public void stop() {
    if (index != null) {
      index.close();
    }
    if (copies != null) {
      copies.close();
    }
    if (brokers != null) {
      brokers.close();
    }
  }

  private void trySaveCopies() {
    try {
      requireNonNull(feed).saveCopies();
    } catch (KafkaException failure) {
      LOG.warn("The copies of the checkpoints stay a little behind: {}", failure.toString());
    }
  }

  /** If partitions are added after this task is killed, its last commit tells what came before. */
  private void commitSoon(boolean wrote) {
    uncommitted |= wrote;
    if (uncommitted && isDue(commitAskedAtNanos)) {
      context.requestCommit();
      commitAskedAtNanos = System.nanoTime();
      uncommitted = false;
    }
  }

  private static boolean isDue(long lastNanos) {
    return System.nanoTime() - lastNanos >= PERIOD.toNanos();
  }

  private static void tryAgain(Collection<SinkRecord> records, RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof RefusedException refusal && refusal.detail().contains(NEEDS_OPERATOR)) {
        throw new ConnectException(refusal.getMessage(), refusal);
      }
    }
    if (!records.isEmpty()) {
      throw new RetriableException(failure.getMessage(), failure);
    }
    LOG.warn("Could not check the cluster against the topic: {}", failure.toString());
  }
}
