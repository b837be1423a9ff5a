package tessera.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.kafka.Checkpoint.Layout;
import tessera.kafka.Checkpoint.Move;
import tessera.kafka.Checkpoint.Position;

/**
 * How much of one Kafka partition the index has. Any method throws a {@link ConnectException} that
 * names the cure if the topic can no longer make the index right.
 */
final class PartitionProgress {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionProgress.class);

  private static final String START_OVER =
      "To start over, stop the connector, delete its offsets, and resume it on an empty cluster with a topic that has every listing.";

  /** What a first reading of a compacted topic may take, beside its delete.retention.ms. */
  private static final Duration FIRST_READ = Duration.ofMinutes(1);

  /**
   * A record with the version that it gets unless it has its own.
   *
   * @param isSuperseded another partition has a later record of its key, so it was not raised
   * @param wasLost it comes again because the cluster has lost writes
   */
  record Stamped(
      SinkRecord record, long version, boolean isSuperseded, boolean wasLost, MovedKeys moved) {}

  /**
   * Some records, and where the partition stands once they are written.
   *
   * @param clock its reading before them, and after each
   */
  record Step(List<Stamped> records, long offset, List<Long> clock) {
    Step first(int count) {
      long next = records.get(count - 1).record.originalKafkaOffset() + 1;
      return new Step(records.subList(0, count), next, clock.subList(0, count + 1));
    }

    long version() {
      return clock.get(records.size());
    }
  }

  private record End(long offset, long seenAtMillis) {}

  private final TopicPartition partition;
  private final Brokers brokers;
  private final SinkConfig config;
  private Checkpoint checkpoint;
  private @Nullable End goal;

  /** Goes on from the committed checkpoint, or if there is none, from this offset. */
  PartitionProgress(
      TopicPartition partition,
      long offset,
      Map<TopicPartition, Checkpoint> copies,
      Brokers brokers,
      Index index,
      SinkConfig config) {
    this.partition = partition;
    this.brokers = brokers;
    this.config = config;
    Layout layout = brokers.layout(partition.topic());
    Map<TopicPartition, Checkpoint> committed = brokers.checkpoints(partition.topic(), layout);
    Checkpoint own = committed.get(partition);
    if (own == null) {
      own = firstCheckpoint(offset, layout, committed.values(), copies, index);
      brokers.commit(partition, own);
    }
    checkpoint = own;
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  /** Takes note of added partitions. Returns whether the topic was replaced, and begins anew. */
  boolean follow(Layout layout) {
    if (layout.equals(checkpoint.layout())) {
      return false;
    }
    int former = checkpoint.layout().partitionsIn(layout);
    List<Checkpoint> known =
        new ArrayList<>(brokers.checkpoints(partition.topic(), layout).values());
    known.add(checkpoint);
    long before = versionWith(former, layout, known).orElseThrow();
    boolean replaced = !layout.topicId().equals(checkpoint.layout().topicId());
    Checkpoint next = checkpoint.movedTo(layout, before);
    if (replaced) {
      LOG.warn("The topic of {} was replaced, and is read from its start", partition);
      long nowMillis = System.currentTimeMillis();
      long start = brokers.startOffset(partition);
      var first = new Position(start, before, nowMillis, nowMillis, checkpoint.position().token());
      next = new Checkpoint(layout, start, new Move(start, before, 0), List.of(first));
    }
    // The next owner must give the same versions.
    brokers.commit(partition, next);
    checkpoint = next;
    goal = null;
    return replaced;
  }

  /** Goes back to the last position that the cluster has. Returns whether that is another. */
  boolean rewind(Predicate<String> honoured) {
    List<Position> positions = checkpoint.positions();
    if (honoured.test(checkpoint.position().token())) {
      return false;
    }
    for (int i = positions.size() - 2; i >= 0; i--) {
      Position earlier = positions.get(i);
      if (honoured.test(earlier.token())) {
        LOG.warn("The cluster has lost writes: {} goes back to {}", partition, earlier.offset());
        checkpoint = checkpoint.rewoundTo(earlier);
        return true;
      }
    }
    throw new ConnectException(
        "the cluster has none of the sink's writes from %s: it is another cluster, or a restore or a recovery gave them up. %s"
            .formatted(partition, START_OVER));
  }

  /** Call it with the partition's records of the last poll, even if there are none. */
  Step plan(List<SinkRecord> records) {
    Position from = checkpoint.position();
    long position = brokers.position(partition);
    requireUnbroken(records, position);
    VersionClock clock = clockAt(from.version());
    List<Long> readings = new ArrayList<>(List.of(clock.last()));
    Map<Long, Long> clockMillis = new HashMap<>();
    for (SinkRecord record : records) {
      long offset = record.originalKafkaOffset();
      if (config.versionField() == null) {
        clock.next(offset, record.timestamp(), checkpoint.move().floorAt(offset));
        clockMillis.put(offset, clock.lastMillis());
      }
      readings.add(clock.last());
    }
    var moved = new MovedKeys(partition, checkpoint, brokers);
    Set<Long> superseded =
        config.versionField() == null
            ? moved.raisedTooFar(records, clockMillis, config.acceptsGapsAt(Instant.now()))
            : Set.of();
    List<Stamped> stamped = new ArrayList<>();
    for (SinkRecord record : records) {
      long offset = record.originalKafkaOffset();
      boolean isSuperseded = superseded.contains(offset);
      long version =
          isSuperseded
              ? clockAt(-1).next(offset, record.timestamp(), -1)
              : readings.get(stamped.size() + 1);
      stamped.add(
          new Stamped(record, version, isSuperseded, offset < checkpoint.lostUpTo(), moved));
    }
    return new Step(stamped, position, readings);
  }

  /** The partition ended at {@code end} no earlier than {@code nowMillis}. */
  void advance(Step step, String token, long end, long nowMillis) {
    long caughtUpAtMillis = checkpoint.position().caughtUpAtMillis();
    if (goal == null || step.offset >= end) {
      goal = new End(end, nowMillis);
    }
    if (step.offset >= goal.offset) {
      caughtUpAtMillis = goal.seenAtMillis;
      checkpoint = checkpoint.withDeleteRetention(Long.MAX_VALUE);
      goal = null;
    }
    checkpoint =
        checkpoint.advancedTo(
            new Position(step.offset, step.version(), caughtUpAtMillis, nowMillis, token), end);
  }

  private VersionClock clockAt(long last) {
    return new VersionClock(config.versionBase(), partition.partition(), last);
  }

  private Checkpoint firstCheckpoint(
      long offset,
      Layout layout,
      Collection<Checkpoint> others,
      Map<TopicPartition, Checkpoint> copies,
      Index index) {
    Checkpoint copy = copies.get(partition);
    if (copy != null && copy.layout().topicId().equals(layout.topicId())) {
      return resume(copy, offset, index);
    }
    OptionalLong before = versionWith(partition.partition(), layout, others);
    if (offset == 0 && before.isPresent()) {
      var move = new Move(0, before.getAsLong(), partition.partition());
      return new Checkpoint(layout, 0, move, List.of(startOfAdded(others)));
    }
    List<Checkpoint> ofItsName =
        copies.entrySet().stream()
            .filter(each -> each.getKey().topic().equals(partition.topic()))
            .map(Map.Entry::getValue)
            .toList();
    OptionalLong replaced = versionWith(0, layout, ofItsName);
    Move move = replaced.isPresent() ? new Move(0, replaced.getAsLong(), 0) : Move.NONE;
    return new Checkpoint(layout, offset, move, List.of(startAt(offset, index)));
  }

  /** The offset was changed or deleted, or has expired. */
  private Checkpoint resume(Checkpoint copy, long offset, Index index) {
    Position reached = copy.position();
    boolean isSameCluster = index.honours(copy.positions().get(0).token());
    if (offset > reached.offset()
        && (isSameCluster || brokers.hasCommitted(partition))
        && !config.acceptsGapsAt(Instant.now())) {
      LOG.warn("{} was moved ahead, and goes back to {}", partition, reached.offset());
      return copy;
    }
    Position first = startAt(offset, index);
    boolean hasUnread = isSameCluster && brokers.endOffset(partition) > reached.offset();
    return copy.resetTo(hasUnread ? first.asFarBehindAs(reached) : first);
  }

  /**
   * It rests on no write, so any cluster will do that the topic's other partitions can go on with.
   */
  private static Position startOfAdded(Collection<Checkpoint> others) {
    Position oldest =
        others.stream()
            .map(each -> each.positions().get(0))
            .min(Comparator.comparingLong(Position::reachedAtMillis))
            .orElseThrow();
    long nowMillis = System.currentTimeMillis();
    return new Position(0, -1, nowMillis, nowMillis, oldest.token());
  }

  /** Nothing tells a new sink from one that was rewound to make up for what a cluster has lost. */
  private Position startAt(long offset, Index index) {
    String token = index.newestToken();
    long nowMillis = System.currentTimeMillis();
    long readUpToMillis =
        brokers.newestTimestampBefore(partition, offset, VersionClock.LATEST_MILLIS);
    VersionClock clock = clockAt(-1);
    if (offset > 0 && config.versionField() == null) {
      clock.next(offset - 1, readUpToMillis, -1);
    }
    if (!index.hasGoneBack()) {
      return new Position(
          offset, clock.last(), nowMillis + FIRST_READ.toMillis(), nowMillis, token);
    }
    boolean wasReadToItsEnd =
        brokers.hasCommitted(partition) && brokers.endOffset(partition) == offset;
    if (offset > 0 && offset <= brokers.startOffset(partition) && !wasReadToItsEnd) {
      requireNothingMissedAt(0);
    }
    return new Position(offset, clock.last(), readUpToMillis, nowMillis, token);
  }

  private void requireUnbroken(List<SinkRecord> records, long position) {
    long expected = checkpoint.position().offset();
    boolean gapSeen = false;
    for (int i = 0; i <= records.size(); i++) {
      long offset = i < records.size() ? records.get(i).originalKafkaOffset() : position;
      if (offset < expected) {
        throw new ConnectException(
            "%s went back from offset %d to %d, so the index has records that Kafka has lost. %s"
                .formatted(partition, expected, offset, START_OVER));
      }
      if (offset > expected && !gapSeen) {
        gapSeen = true;
        requireNothingMissedAt(expected);
      }
      expected = offset + 1;
    }
  }

  /** Most gaps are harmless: transactions, filters and superseded records leave them too. */
  private void requireNothingMissedAt(long offset) {
    if (config.acceptsGapsAt(Instant.now())) {
      return;
    }
    if (offset < brokers.startOffset(partition)) {
      throw gap(offset, "retention has removed records");
    }
    OptionalLong keptMillis = brokers.deleteRetentionMillis(partition.topic());
    long behindMillis = System.currentTimeMillis() - checkpoint.position().caughtUpAtMillis();
    long leastMillis =
        Math.min(keptMillis.orElse(Long.MAX_VALUE), checkpoint.deleteRetentionMillis());
    if (behindMillis > leastMillis) {
      // A rewind is not committed with it, since a newer backup may yet be restored.
      Checkpoint committed =
          brokers
              .checkpoints(partition.topic(), checkpoint.layout())
              .getOrDefault(partition, checkpoint);
      brokers.commit(partition, committed.withDeleteRetention(leastMillis));
      checkpoint = checkpoint.withDeleteRetention(leastMillis);
      throw gap(offset, "compaction may have removed tombstones older than delete.retention.ms");
    }
  }

  private ConnectException gap(long offset, String cause) {
    return new ConnectException(
        "the index may need %s from offset %d, where %s. %s To go on without them, set %s to a time by which the sink will have caught up."
            .formatted(partition, offset, cause, START_OVER, SinkConfig.ACCEPT_GAPS_UNTIL));
  }

  private static OptionalLong versionWith(
      int partitions, Layout layout, Collection<Checkpoint> checkpoints) {
    return checkpoints.stream()
        .flatMapToLong(each -> each.versionWith(partitions, layout).stream())
        .max();
  }
}
