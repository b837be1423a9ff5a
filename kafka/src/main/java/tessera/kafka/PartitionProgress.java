package tessera.kafka;

import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.client.SourceOffset;
import tessera.kafka.Checkpoint.End;
import tessera.kafka.Checkpoint.Layout;
import tessera.kafka.Checkpoint.Move;
import tessera.kafka.Checkpoint.Position;

/**
 * How much of one Kafka partition the index has. Any method throws a {@link ConnectException} that
 * names the cure if the topic can no longer make the index right.
 */
final class PartitionProgress {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionProgress.class);

  static final String START_OVER =
      "To start over, stop the connector, delete its offsets, and resume it on an empty cluster with a topic that has every listing.";

  private static final String EXPIRED = "retention has removed records";

  /** What a first reading of a compacted topic may take, beside its delete.retention.ms. */
  private static final Duration FIRST_READ = Duration.ofMinutes(1);

  /** The last few may be transactions' markers or aborted records, which a reader is not given. */
  private static final int CHECKED_OFFSETS = 1000;

  /** Some records, and the offset at which the partition stands once they are written. */
  record Step(List<Reading> records, long offset) {
    Step first(int count) {
      long next = records.get(count - 1).record().originalKafkaOffset() + 1;
      return new Step(records.subList(0, count), next);
    }
  }

  private final TopicPartition partition;
  private final Brokers brokers;
  private final SinkConfig config;
  private Checkpoint checkpoint;
  private @Nullable End goal;

  /** Where the records end that were sent to the cluster and not acknowledged, or 0. */
  private long pendingUpTo;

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
    Checkpoint copy = copies.get(partition);
    if (copy != null
        && copy.layout().equals(own.layout())
        && copy.furthestOffset() > own.furthestOffset()
        && index.honours(copy.positions().get(0).token())) {
      // Kafka may have lost the last commits. A task that outlived that saved this as it ended.
      own = own.reaching(copy.furthestOffset()).withEnd(copy.end());
    }
    checkpoint = own;
  }

  Checkpoint checkpoint() {
    return checkpoint.reaching(pendingUpTo);
  }

  /** Takes note of added partitions. Returns whether the topic was replaced, and begins anew. */
  boolean follow(Layout layout) {
    if (layout.equals(checkpoint.layout())) {
      return false;
    }
    List<Checkpoint> known =
        new ArrayList<>(brokers.checkpoints(partition.topic(), layout).values());
    known.add(checkpoint);
    List<Move> moves = movesTo(layout, known);
    boolean replaced = !layout.topicId().equals(checkpoint.layout().topicId());
    Checkpoint next = checkpoint().grownTo(layout, moves);
    if (replaced) {
      requireNoLossOfFormerTopic(checkpoint.isMakingUpALoss());
      LOG.warn("The topic of {} was replaced, and is read from its start", partition);
      Move begun = checkpoint.lastSeenWithout(partition.partition(), layout).orElse(null);
      long nowMillis = System.currentTimeMillis();
      long start = brokers.startOffset(partition);
      var first = new Position(start, nowMillis, nowMillis, checkpoint.position().token());
      next =
          begun == null
              ? new Checkpoint(layout, moves, 0, first)
              : Checkpoint.ofNewPartition(layout, moves, begun, first.token());
    }
    brokers.commit(partition, next);
    checkpoint = next;
    pendingUpTo = 0;
    goal = null;
    return replaced;
  }

  /** Goes back to the last position that the cluster has. Returns whether that is another. */
  boolean rewind(Predicate<String> honoured) {
    Position held =
        checkpoint
            .lastHonoured(honoured)
            .orElseThrow(
                () ->
                    new ConnectException(
                        "the cluster has none of the sink's writes from %s: it is another cluster, or a restore or a recovery gave them up. %s"
                            .formatted(partition, START_OVER)));
    if (held.equals(checkpoint.position())) {
      return false;
    }
    LOG.warn("The cluster has lost writes: {} goes back to {}", partition, held.offset());
    checkpoint = checkpoint.rewoundTo(held);
    return true;
  }

  /**
   * A new leader may have lost records that were read, and have given their offsets to others.
   * Returns whether there is one.
   */
  boolean followLeader(End now) {
    End seen = checkpoint.end();
    if (now.leaderEpoch() <= seen.leaderEpoch()) {
      return false;
    }
    requireStillInKafka(
        Math.min(checkpoint().furthestOffset(), seen.offset()), seen.leaderEpoch(), now);
    checkpoint = checkpoint.withEnd(now);
    return true;
  }

  /** Its name in the cluster. */
  long log() {
    return checkpoint.layout().logOf(partition.partition());
  }

  /**
   * Kafka may have lost records together with every commit that named them. Then only the cluster
   * knows how far the sink has written.
   */
  void followCluster(SourceOffset written, End now) {
    requireStillInKafka(written.offset(), written.leaderEpoch(), now);
    checkpoint = checkpoint.reaching(written.offset());
  }

  private void requireStillInKafka(long read, long leaderEpoch, End now) {
    if (now.offset() < read) {
      throw wentBack(read, now.offset());
    }
    if (now.leaderEpoch() > leaderEpoch) {
      brokers.read(
          partition,
          Math.max(brokers.startOffset(partition), read - CHECKED_OFFSETS),
          read,
          each -> {
            if (each.leaderEpoch().orElse(0) > leaderEpoch) {
              throw wentBack(read, each.offset());
            }
          });
    }
  }

  /** Call it with the partition's records of the last poll, even if there are none. */
  Step plan(List<SinkRecord> records, long nowMillis) {
    long position = brokers.position(partition);
    requireUnbroken(records, position);
    return new Step(
        records.stream().map(each -> new Reading(each, checkpoint, nowMillis)).toList(), position);
  }

  /** What must be committed before the step is written, for a later task to check the log by. */
  Checkpoint begin(Step step, End sent) {
    pendingUpTo = Math.max(pendingUpTo, step.offset);
    checkpoint = checkpoint.withEnd(sent);
    return checkpoint();
  }

  /** The end of what was sent lies past any open transaction. */
  void advance(Step step, String token, End end, End sent) {
    long caughtUpAtMillis = checkpoint.position().caughtUpAtMillis();
    if (goal == null || step.offset >= end.offset()) {
      goal = end;
    }
    if (step.offset >= goal.offset()) {
      caughtUpAtMillis = goal.seenAtMillis();
      checkpoint = checkpoint.withDeleteRetention(Long.MAX_VALUE);
      goal = null;
    }
    var next = new Position(step.offset, caughtUpAtMillis, end.seenAtMillis(), token);
    checkpoint = checkpoint.advancedTo(next, sent);
    if (step.offset >= pendingUpTo) {
      pendingUpTo = 0;
    }
  }

  /** What follows from the topic's having this layout now, after those that the others know. */
  private List<Move> movesTo(Layout layout, Collection<Checkpoint> known) {
    long end = brokers.endOffset(partition);
    return known.stream()
        .flatMap(Checkpoint::layouts)
        .distinct()
        .filter(former -> former.partitionsIn(layout) < layout.partitions())
        .sorted(Comparator.comparingInt(former -> former.partitionsIn(layout)))
        .map(former -> Move.afterAllOf(former, wasAddedSince(former, layout) ? 0 : end))
        .toList();
  }

  private boolean wasAddedSince(Layout former, Layout layout) {
    return former.partitionsIn(layout) <= partition.partition();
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
    List<Checkpoint> known = new ArrayList<>();
    copies.forEach(
        (each, its) -> {
          if (each.topic().equals(partition.topic())) {
            known.add(its);
          }
        });
    known.addAll(others);
    List<Move> moves = movesTo(layout, known);
    boolean isAdded =
        others.stream().flatMap(Checkpoint::layouts).anyMatch(it -> wasAddedSince(it, layout));
    if (!isAdded && index.hasGoneBack()) {
      requireNoLossOfFormerTopic(
          known.stream()
              .filter(each -> each.layout().partitionsIn(layout) == 0)
              .anyMatch(each -> each.isMakingUpALoss() || !index.honours(each.position().token())));
    }
    Optional<Move> begun =
        known.stream()
            .filter(each -> each.lastSeenWithout(partition.partition(), layout).isPresent())
            .filter(each -> others.contains(each) || index.honours(each.positions().get(0).token()))
            .flatMap(each -> each.lastSeenWithout(partition.partition(), layout).stream())
            .max(Comparator.comparingLong(Move::readByMillis));
    if (begun.isPresent() && (offset == 0 || !config.acceptsGapsAt(Instant.now()))) {
      String token = isAdded ? startOfAdded(others).token() : index.newestToken();
      return Checkpoint.ofNewPartition(layout, moves, begun.get(), token);
    }
    return offset == 0 && isAdded
        ? new Checkpoint(layout, moves, 0, startOfAdded(others))
        : new Checkpoint(layout, moves, inheritedUpTo(offset, index), startAt(offset, index));
  }

  private void requireNoLossOfFormerTopic(boolean isLost) {
    if (isLost && !config.acceptsGapsAt(Instant.now())) {
      throw new ConnectException(
          "the cluster has lost writes from the topic that %s has replaced. %s To go on without them, set %s to a time by which the sink will have caught up."
              .formatted(partition.topic(), START_OVER, SinkConfig.ACCEPT_GAPS_UNTIL));
    }
  }

  /** 0.4.0's sink left listings, and offsets with no checkpoint. */
  private long inheritedUpTo(long offset, Index index) {
    return brokers.hasCommitted(partition) && !index.isEmpty() ? offset : 0;
  }

  /** The offset was changed or deleted, or has expired. */
  private Checkpoint resume(Checkpoint copy, long offset, Index index) {
    boolean isSameCluster = index.honours(copy.positions().get(0).token());
    long end = brokers.endOffset(partition);
    if (isSameCluster && end < copy.furthestOffset()) {
      throw wentBack(copy.furthestOffset(), end);
    }
    Position held = copy.lastHonoured(index::honours).orElse(copy.position());
    if (offset > held.offset()
        && (isSameCluster || brokers.hasCommitted(partition))
        && !config.acceptsGapsAt(Instant.now())) {
      LOG.warn("{} was moved ahead, and goes back to {}", partition, held.offset());
      return copy;
    }
    Position first = startAt(offset, index);
    return isSameCluster
        ? copy.resetTo(end > held.offset() ? first.asFarBehindAs(held) : first)
        : copy.forAnotherCluster(first, inheritedUpTo(offset, index));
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
    return new Position(0, nowMillis, nowMillis, oldest.token());
  }

  /** Nothing tells a new sink from one that was rewound to make up for what a cluster has lost. */
  private Position startAt(long offset, Index index) {
    String token = index.newestToken();
    long nowMillis = System.currentTimeMillis();
    if (!index.hasGoneBack()) {
      return new Position(offset, nowMillis + FIRST_READ.toMillis(), nowMillis, token);
    }
    boolean wasReadToItsEnd =
        brokers.hasCommitted(partition) && brokers.endOffset(partition) == offset;
    if (offset > 0
        && offset <= brokers.startOffset(partition)
        && !wasReadToItsEnd
        && !config.acceptsGapsAt(Instant.now())) {
      throw gap(0, EXPIRED);
    }
    long readUpToMillis =
        brokers.newestTimestampBefore(partition, offset, RecordConverter.LATEST_MILLIS);
    return new Position(offset, readUpToMillis, nowMillis, token);
  }

  private void requireUnbroken(List<SinkRecord> records, long position) {
    long expected = checkpoint.position().offset();
    boolean gapSeen = false;
    for (int i = 0; i <= records.size(); i++) {
      long offset = i < records.size() ? records.get(i).originalKafkaOffset() : position;
      if (offset < expected) {
        throw wentBack(expected, offset);
      }
      if (offset > expected && !gapSeen) {
        gapSeen = true;
        requireNothingMissed(expected, position, records);
      }
      expected = offset + 1;
    }
  }

  /** Most gaps are harmless: transactions, filters and superseded records leave them too. */
  private void requireNothingMissed(long offset, long position, List<SinkRecord> delivered) {
    if (config.acceptsGapsAt(Instant.now())) {
      return;
    }
    if (offset < brokers.startOffset(partition)) {
      throw gap(offset, EXPIRED);
    }
    List<String> settings =
        needsSupersededRecords()
            ? List.of(DELETE_RETENTION_MS_CONFIG, MIN_COMPACTION_LAG_MS_CONFIG)
            : List.of(DELETE_RETENTION_MS_CONFIG);
    OptionalLong keptMillis = brokers.leastIfCompacted(partition.topic(), settings);
    long behindMillis = System.currentTimeMillis() - checkpoint.position().caughtUpAtMillis();
    long leastMillis =
        Math.min(keptMillis.orElse(Long.MAX_VALUE), checkpoint.deleteRetentionMillis());
    if (behindMillis > leastMillis && !areAllGapsInKafka(offset, position, delivered)) {
      // A rewind is not committed with it, since a newer backup may yet be restored.
      Checkpoint committed =
          brokers
              .checkpoints(partition.topic(), checkpoint.layout())
              .getOrDefault(partition, checkpoint);
      brokers.commit(partition, committed.withDeleteRetention(leastMillis));
      checkpoint = checkpoint.withDeleteRetention(leastMillis);
      throw gap(
          offset,
          "compaction may have removed records older than the topic's "
              + String.join(" or ", settings));
    }
  }

  /**
   * A later patch does not make up for an earlier one, nor does a put of a lower version. No log
   * shows whether versions can fall, so a topic says it by its lag of compaction.
   */
  private boolean needsSupersededRecords() {
    return config.patches()
        || (config.versionField() != null
            && brokers
                    .leastIfCompacted(partition.topic(), List.of(MIN_COMPACTION_LAG_MS_CONFIG))
                    .orElse(0)
                > 0);
  }

  /** What Kafka still has was read, and was of a transaction, or was filtered out or reported. */
  private boolean areAllGapsInKafka(long from, long to, List<SinkRecord> delivered) {
    Set<Long> known = new HashSet<>();
    delivered.forEach(each -> known.add(each.originalKafkaOffset()));
    long removed = brokers.firstRemoved(partition, from, to);
    while (known.contains(removed)) {
      removed = brokers.firstRemoved(partition, removed + 1, to);
    }
    return removed == to;
  }

  private ConnectException gap(long offset, String cause) {
    return new ConnectException(
        "the index may need %s from offset %d, where %s. %s To go on without them, set %s to a time by which the sink will have caught up."
            .formatted(partition, offset, cause, START_OVER, SinkConfig.ACCEPT_GAPS_UNTIL));
  }

  private ConnectException wentBack(long from, long to) {
    return new ConnectException(
        "%s went back from offset %d to %d, so the index has records that Kafka has lost. %s"
            .formatted(partition, from, to, START_OVER));
  }
}
