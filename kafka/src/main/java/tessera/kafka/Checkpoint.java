package tessera.kafka;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the sink knows of one Kafka partition. It is committed as the metadata of the partition's
 * offset, as {@link #PREFIX} and a JSON array, so it outlives the task and goes when an operator
 * changes the offset.
 *
 * @param end where the partition was last seen to end under this layout
 * @param moves oldest first
 * @param inheritedUpTo the offset from which this sink may have taken over from 0.4.0's
 * @param lostUpTo the greatest offset from which it has gone back, since the cluster lost writes
 * @param writtenUpTo the cluster may have the records before it, though the position is earlier
 * @param deleteRetentionMillis the setting that failed a task, since raising it brings nothing back
 * @param positions oldest first. The last is the present one, and the others are to go back to.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record Checkpoint(
    Layout layout,
    End end,
    List<Move> moves,
    long inheritedUpTo,
    long lostUpTo,
    long writtenUpTo,
    long deleteRetentionMillis,
    List<Position> positions) {
  private static final String PREFIX = "tessera-4 ";
  private static final JsonMapper JSON = new JsonMapper();

  /** A broker takes 4,096 characters of metadata by default. */
  private static final int MAX_POSITIONS = 32;

  /** Timestamps alone order the records of earlier ones. */
  static final int MAX_MOVES = 8;

  private static final Duration RECENT = Duration.ofMinutes(10);

  /** Keys move when this changes. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Layout(String topicId, int partitions) {
    Set<TopicPartition> partitionsOf(String topic) {
      return IntStream.range(0, partitions)
          .mapToObj(number -> new TopicPartition(topic, number))
          .collect(toSet());
    }

    /** Its name in an origin. */
    long epoch() {
      return logOf(partitions);
    }

    /** A partition's name in an origin. An added one's is greater, and so wins an equal time. */
    long logOf(int partition) {
      Uuid id = Uuid.fromString(topicId);
      return ((id.getMostSignificantBits() ^ id.getLeastSignificantBits()) >>> 16) + partition;
    }

    /** How many partitions of the current topic there were. */
    int partitionsIn(Layout current) {
      return topicId.equals(current.topicId) ? partitions : 0;
    }
  }

  /**
   * The records from this offset on were sent after this time.
   *
   * @param leaderEpoch those before it were written by this leader or an earlier one
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record End(long offset, long seenAtMillis, int leaderEpoch) {
    static final int ANY_EPOCH = Integer.MAX_VALUE;

    static End unseen(long offset) {
      return new End(offset, 0, ANY_EPOCH);
    }
  }

  /**
   * The records from this offset on were sent after all that was read by this time under a former
   * layout. That is a fact, so it changes no order that right timestamps give.
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Move(long offset, Layout from, long readByMillis) {
    static Move afterAllOf(Layout from, long offset) {
      return new Move(offset, from, RecordConverter.LATEST_MILLIS);
    }

    private boolean isTimed() {
      return readByMillis > 0 && readByMillis < RecordConverter.LATEST_MILLIS;
    }
  }

  /**
   * A cluster that honours the token has every record before the offset.
   *
   * @param caughtUpAtMillis the deletes that the index still needs could not be compacted before
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Position(long offset, long caughtUpAtMillis, long reachedAtMillis, String token) {
    Position asFarBehindAs(Position other) {
      return new Position(
          offset, Math.min(caughtUpAtMillis, other.caughtUpAtMillis), reachedAtMillis, token);
    }
  }

  Checkpoint(Layout layout, List<Move> moves, long inheritedUpTo, Position first) {
    this(
        layout,
        End.unseen(first.offset),
        newest(moves),
        inheritedUpTo,
        0,
        0,
        Long.MAX_VALUE,
        List.of(first));
  }

  /** For one that began while the index was fed, which therefore needs all its records. */
  static Checkpoint ofNewPartition(Layout layout, List<Move> moves, Move begun, String token) {
    return new Checkpoint(
        layout,
        Stream.concat(Stream.of(begun), moves.stream()).toList(),
        0,
        new Position(0, begun.readByMillis, System.currentTimeMillis(), token));
  }

  static Optional<Checkpoint> in(@Nullable OffsetAndMetadata committed) {
    return Optional.ofNullable(committed)
        .map(OffsetAndMetadata::metadata)
        .flatMap(Checkpoint::parse);
  }

  static Optional<Checkpoint> parse(String saved) {
    return Optional.of(saved)
        .filter(text -> text.startsWith(PREFIX))
        .map(text -> JSON.readValue(text.substring(PREFIX.length()), Checkpoint.class));
  }

  OffsetAndMetadata committedAt(long offset) {
    return new OffsetAndMetadata(offset, text());
  }

  String text() {
    return PREFIX + JSON.writeValueAsString(this);
  }

  Position position() {
    return positions.get(positions.size() - 1);
  }

  /** The cluster has no record from this offset on. */
  long furthestOffset() {
    return Math.max(writtenUpTo, position().offset);
  }

  /** The last position whose token a cluster honours. */
  Optional<Position> lastHonoured(Predicate<String> honoured) {
    return IntStream.iterate(positions.size() - 1, i -> i >= 0, i -> i - 1)
        .mapToObj(positions::get)
        .filter(each -> honoured.test(each.token))
        .findFirst();
  }

  /** The present one, and the former ones that it knows. */
  Stream<Layout> layouts() {
    return Stream.concat(moves.stream().map(Move::from), Stream.of(layout));
  }

  /** When a partition of the current layout was last seen not to exist, as a move of its own. */
  Optional<Move> lastSeenWithout(int partition, Layout current) {
    return Stream.concat(moves.stream(), Stream.of(new Move(0, layout, end.seenAtMillis)))
        .filter(each -> each.isTimed() && each.from.partitionsIn(current) <= partition)
        .max(comparingLong(Move::readByMillis))
        .map(each -> new Move(0, each.from, each.readByMillis));
  }

  /** That cluster was not yet fed when the end was seen, and has missed nothing. */
  Checkpoint forAnotherCluster(Position first, long inherited) {
    return new Checkpoint(
        layout,
        End.unseen(end.offset),
        moves,
        inherited,
        isMakingUpALoss() ? lostUpTo : 0,
        0,
        Long.MAX_VALUE,
        List.of(first));
  }

  /** The records since the end that was last seen may have been sent before the growth. */
  Checkpoint grownTo(Layout grown, List<Move> certain) {
    List<Move> all = new ArrayList<>(moves);
    all.add(new Move(end.offset, layout, end.seenAtMillis));
    certain.stream()
        .filter(each -> moves.stream().noneMatch(known -> known.from.equals(each.from)))
        .forEach(all::add);
    return new Checkpoint(
        grown,
        end,
        newest(all),
        inheritedUpTo,
        lostUpTo,
        writtenUpTo,
        deleteRetentionMillis,
        positions);
  }

  boolean isMakingUpALoss() {
    return lostUpTo > position().offset;
  }

  /** After an operator's rewind. */
  Checkpoint resetTo(Position first) {
    long lost = isMakingUpALoss() ? lostUpTo : 0;
    return new Checkpoint(
        layout,
        end,
        moves,
        inheritedUpTo,
        lost,
        furthestOffset(),
        deleteRetentionMillis,
        List.of(first));
  }

  /** The cluster may have the records before this offset too. */
  Checkpoint reaching(long offset) {
    long written = offset > furthestOffset() ? offset : writtenUpTo;
    return new Checkpoint(
        layout, end, moves, inheritedUpTo, lostUpTo, written, deleteRetentionMillis, positions);
  }

  Checkpoint withEnd(End seen) {
    return new Checkpoint(
        layout,
        seen,
        moves,
        inheritedUpTo,
        lostUpTo,
        writtenUpTo,
        deleteRetentionMillis,
        positions);
  }

  Checkpoint withDeleteRetention(long millis) {
    return new Checkpoint(
        layout, end, moves, inheritedUpTo, lostUpTo, writtenUpTo, millis, positions);
  }

  /** The cluster may have some of the records up to the position after that one. */
  Checkpoint rewoundTo(Position earlier) {
    int next = positions.indexOf(earlier) + 1;
    return new Checkpoint(
        layout,
        end,
        moves,
        inheritedUpTo,
        Math.max(lostUpTo, position().offset),
        Math.max(writtenUpTo, positions.get(next).offset),
        deleteRetentionMillis,
        List.copyOf(positions.subList(0, next)));
  }

  Checkpoint advancedTo(Position next, End seen) {
    List<Position> kept = new ArrayList<>(positions);
    if (position().token.equals(next.token)) {
      kept.remove(kept.size() - 1);
    }
    kept.add(next);
    if (kept.size() > MAX_POSITIONS) {
      kept.remove(leastNeeded(kept, next.reachedAtMillis));
    }
    return new Checkpoint(
        layout,
        seen,
        moves,
        inheritedUpTo,
        lostUpTo,
        writtenUpTo,
        deleteRetentionMillis,
        List.copyOf(kept));
  }

  private static List<Move> newest(List<Move> moves) {
    return List.copyOf(moves.subList(Math.max(0, moves.size() - MAX_MOVES), moves.size()));
  }

  /** Spaces them in proportion to their age, so a rewind goes little further than it must. */
  private static int leastNeeded(List<Position> all, long nowMillis) {
    double[] ages =
        all.stream()
            .mapToDouble(each -> Math.max(0, nowMillis - each.reachedAtMillis) + RECENT.toMillis())
            .toArray();
    return IntStream.range(1, ages.length - 1)
        .boxed()
        .min(comparingDouble(i -> ages[i - 1] / ages[i + 1]))
        .orElseThrow();
  }
}
