package tessera.kafka;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the sink knows of one Kafka partition. It is committed as the metadata of the partition's
 * offset, as {@link #PREFIX} and a JSON array, so it outlives the task and goes when an operator
 * changes the offset.
 *
 * @param endOffset where the partition was last seen to end under this layout
 * @param lostUpTo the greatest offset from which it has gone back, since the cluster lost writes
 * @param deleteRetentionMillis the setting that failed a task, since raising it brings nothing back
 * @param positions oldest first. The last is the present one, and the others are to go back to.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record Checkpoint(
    Layout layout,
    long endOffset,
    long lostUpTo,
    Move move,
    long deleteRetentionMillis,
    List<Position> positions) {
  private static final String PREFIX = "tessera-1 ";
  private static final JsonMapper JSON = new JsonMapper();

  /** A broker takes 4,096 characters of metadata by default. */
  private static final int MAX_POSITIONS = 32;

  private static final Duration RECENT = Duration.ofMinutes(10);

  /** Keys move when this changes. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Layout(String topicId, int partitions) {
    Set<TopicPartition> partitionsOf(String topic) {
      return IntStream.range(0, partitions)
          .mapToObj(number -> new TopicPartition(topic, number))
          .collect(toSet());
    }

    /** How many partitions of the current topic there were. */
    int partitionsIn(Layout current) {
      return topicId.equals(current.topicId) ? partitions : 0;
    }
  }

  /**
   * From this offset on, records are newer than the version, which was given while the topic had so
   * many partitions.
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Move(long offset, long version, int partitions) {
    static final Move NONE = new Move(0, -1, Integer.MAX_VALUE);

    long floorAt(long recordOffset) {
      return recordOffset >= offset ? version : NONE.version;
    }
  }

  /**
   * A cluster that honours the token has every record before the offset.
   *
   * @param version the greatest that those records may have
   * @param caughtUpAtMillis the deletes that the index still needs could not be compacted before
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Position(
      long offset, long version, long caughtUpAtMillis, long reachedAtMillis, String token) {
    Position asFarBehindAs(Position other) {
      return new Position(
          offset,
          version,
          Math.min(caughtUpAtMillis, other.caughtUpAtMillis),
          reachedAtMillis,
          token);
    }
  }

  Checkpoint(Layout layout, long endOffset, Move move, List<Position> positions) {
    this(layout, endOffset, 0, move, Long.MAX_VALUE, positions);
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

  /** The greatest version known here from when the topic had no more than so many partitions. */
  OptionalLong versionWith(int partitions, Layout current) {
    if (layout.partitionsIn(current) <= partitions) {
      return OptionalLong.of(greatestVersion());
    }
    return move.partitions <= partitions ? OptionalLong.of(move.version) : OptionalLong.empty();
  }

  /** The records before this offset were there before the topic had that layout. */
  long offsetAtMoveTo(Layout current) {
    if (layout.equals(current)) {
      return move.offset;
    }
    return layout.partitionsIn(current) == 0 ? 0 : Math.max(endOffset, position().offset);
  }

  Checkpoint movedTo(Layout grown, long versionBefore) {
    long end = offsetAtMoveTo(grown);
    return new Checkpoint(
        grown,
        end,
        lostUpTo,
        new Move(end, versionBefore, layout.partitions),
        deleteRetentionMillis,
        positions);
  }

  /** After an operator's rewind. Records that were still unread stay newer than all the others. */
  Checkpoint resetTo(Position first) {
    var unread =
        new Move(Math.max(move.offset, position().offset), greatestVersion(), Move.NONE.partitions);
    return new Checkpoint(
        layout,
        endOffset,
        lostUpTo > position().offset ? lostUpTo : 0,
        unread,
        deleteRetentionMillis,
        List.of(first));
  }

  Checkpoint withDeleteRetention(long millis) {
    return new Checkpoint(layout, endOffset, lostUpTo, move, millis, positions);
  }

  Checkpoint rewoundTo(Position earlier) {
    return new Checkpoint(
        layout,
        endOffset,
        Math.max(lostUpTo, position().offset),
        move,
        deleteRetentionMillis,
        List.copyOf(positions.subList(0, positions.indexOf(earlier) + 1)));
  }

  Checkpoint advancedTo(Position next, long end) {
    List<Position> kept = new ArrayList<>(positions);
    if (position().token.equals(next.token)) {
      kept.remove(kept.size() - 1);
    }
    kept.add(next);
    if (kept.size() > MAX_POSITIONS) {
      kept.remove(leastNeeded(kept, next.reachedAtMillis));
    }
    return new Checkpoint(layout, end, lostUpTo, move, deleteRetentionMillis, List.copyOf(kept));
  }

  private long greatestVersion() {
    return Math.max(move.version, position().version);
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
