package tessera.kafka;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.function.BinaryOperator.maxBy;

import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import tessera.kafka.Checkpoint.Move;
import tessera.kafka.Rivals.Rival;
import tessera.kafka.Rivals.Stretch;

/**
 * Orders one poll's records of a partition against those of their keys in other partitions, by
 * their own timestamps, where versions would not. Its answers are offsets.
 */
final class MovedKeys {
  /** Any two producers overtake each other by less, and a search would slow every topic. */
  private static final long JITTER_MILLIS = 1000;

  private static final long MAX_SKEW_MILLIS = VersionClock.MAX_SKEW.toMillis();

  private final TopicPartition own;
  private final Checkpoint checkpoint;
  private final Brokers brokers;
  private @Nullable List<Long> movesMillis;

  MovedKeys(TopicPartition own, Checkpoint checkpoint, Brokers brokers) {
    this.own = own;
    this.checkpoint = checkpoint;
    this.brokers = brokers;
  }

  /** Those that the partition's clock would raise above a later record of their key. */
  Set<Long> raisedTooFar(
      List<SinkRecord> records, Map<Long, Long> clockMillisByOffset, boolean acceptsDoubt) {
    ToLongFunction<SinkRecord> clock =
        each -> requireNonNull(clockMillisByOffset.get(each.originalKafkaOffset()));
    List<SinkRecord> suspects =
        records.stream()
            .filter(each -> followsAFastClock(each, clock.applyAsLong(each)) && isNearAMove(each))
            .toList();
    if (suspects.isEmpty()) {
      return Set.of();
    }
    long untilMillis = clock.applyAsLong(suspects.get(suspects.size() - 1));
    Rivals rivals = rivalsOf(suspects, untilMillis);
    Set<Long> found = new HashSet<>();
    if (!rivals.areTooMany()) {
      Map<TopicPartition, Checkpoint> all = brokers.checkpoints(own.topic(), checkpoint.layout());
      rivals.forEachOf(
          own,
          suspects,
          (record, rival) -> {
            if (rival.millis() > millisOf(record)
                && !(isSinceTheMove(record) && isBeforeTheMove(rival, all))) {
              found.add(record.originalKafkaOffset());
            }
          });
    } else if (!acceptsDoubt) {
      throw new ConnectException(
          "a record of %s is stamped ahead, at %s, and keys may have moved meanwhile. Too many records lie between to order them. Set %s to a time by which the sink will have caught up, and then send again the listings that changed since %s."
              .formatted(
                  own,
                  Instant.ofEpochMilli(untilMillis),
                  SinkConfig.ACCEPT_GAPS_UNTIL,
                  Instant.ofEpochMilli(millisOf(suspects.get(0)))));
    }
    return found;
  }

  /** Those of these stale ones that may have come only after an older one had been raised. */
  Set<Long> outranked(List<SinkRecord> stale) {
    return judgeByLatestRival(
        stale.stream().filter(each -> isSinceTheMove(each) && isNearAMove(each)).toList(),
        (millis, rival) -> rival.millis() <= millis && rival.clockMillis() >= millis);
  }

  /** Those whose keys may have a later record in another partition. */
  Set<Long> followedElsewhere(List<SinkRecord> records) {
    return judgeByLatestRival(records, (millis, rival) -> rival.millis() > millis);
  }

  boolean mayHaveMovedSince(SinkRecord record) {
    return movesMillis().stream().anyMatch(it -> millisOf(record) <= it + MAX_SKEW_MILLIS);
  }

  private Set<Long> judgeByLatestRival(List<SinkRecord> records, BiPredicate<Long, Rival> test) {
    Set<Long> found = new HashSet<>();
    if (records.isEmpty()) {
      return found;
    }
    Rivals rivals = rivalsOf(records, Long.MAX_VALUE - 1);
    Map<Long, Rival> latest = new HashMap<>();
    if (!rivals.areTooMany()) {
      rivals.forEachOf(
          own,
          records,
          (record, rival) ->
              latest.merge(
                  record.originalKafkaOffset(), rival, maxBy(comparingLong(Rival::millis))));
    }
    for (SinkRecord record : records) {
      Rival rival = latest.get(record.originalKafkaOffset());
      if (rival == null ? rivals.areTooMany() : test.test(millisOf(record), rival)) {
        found.add(record.originalKafkaOffset());
      }
    }
    return found;
  }

  private Rivals rivalsOf(List<SinkRecord> records, long untilMillis) {
    long fromMillis = records.stream().mapToLong(MovedKeys::millisOf).min().orElseThrow();
    Set<TopicPartition> others = new HashSet<>(checkpoint.layout().partitionsOf(own.topic()));
    others.remove(own);
    Map<TopicPartition, Long> starts = brokers.offsetsAt(others, fromMillis);
    Map<TopicPartition, Long> ends = brokers.offsetsAt(others, untilMillis + 1);
    return new Rivals(
        brokers,
        others.stream()
            .map(
                it -> new Stretch(it, requireNonNull(starts.get(it)), requireNonNull(ends.get(it))))
            .toList());
  }

  private boolean isSinceTheMove(SinkRecord record) {
    return !checkpoint.move().equals(Move.NONE)
        && record.originalKafkaOffset() >= checkpoint.move().offset();
  }

  private boolean isBeforeTheMove(Rival rival, Map<TopicPartition, Checkpoint> all) {
    Checkpoint its = all.get(rival.partition());
    return its != null && rival.offset() < its.offsetAtMoveTo(checkpoint.layout());
  }

  private boolean isNearAMove(SinkRecord record) {
    return movesMillis().stream()
        .anyMatch(it -> Math.abs(it - millisOf(record)) <= MAX_SKEW_MILLIS);
  }

  /** A partition's first timestamp tells when it was added, even if no task saw that. */
  private List<Long> movesMillis() {
    if (movesMillis == null) {
      List<Long> firsts = brokers.firstTimestamps(checkpoint.layout().partitionsOf(own.topic()));
      boolean hasGrown =
          firsts.size() > 1
              && (!checkpoint.move().equals(Move.NONE)
                  || Collections.max(firsts) - Collections.min(firsts) > JITTER_MILLIS);
      movesMillis = hasGrown ? firsts : List.of();
    }
    return movesMillis;
  }

  /** If it is raised by more than any skew, its own timestamp is wrong, and orders nothing. */
  private static boolean followsAFastClock(SinkRecord record, long clockMillis) {
    long raiseMillis = clockMillis - millisOf(record);
    return raiseMillis > JITTER_MILLIS && raiseMillis <= MAX_SKEW_MILLIS;
  }

  private static long millisOf(SinkRecord record) {
    return VersionClock.millisOf(record.timestamp());
  }
}
