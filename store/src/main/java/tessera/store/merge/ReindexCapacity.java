package tessera.store.merge;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;
import tessera.store.manifest.Manifest;
import tessera.store.round.ReindexReport;
import tessera.store.space.DiskSpace;
import tessera.store.space.NodeRoom;

/**
 * Whether a group's disks can hold a second edition of every segment, and its leader's heap make
 * it.
 */
final class ReindexCapacity {
  /** A rewrite holds two editions, and the scratch file from which it makes the second. */
  private static final int REWRITE_FACTOR = 3;

  /** A change waits this long for room that something else has taken. */
  private static final Duration CROWDED_OUT = Duration.ofMinutes(1);

  /** The next schema, if a rewrite for it has needed more than that. */
  private @Nullable Schema outgrownBy;

  private int learntFactor;

  /** The next schema, if a listing is too large for the heap under it. */
  private @Nullable Schema tooLargeUnder;

  private OptionalLong lacksRoomSince = OptionalLong.empty();

  private @Nullable NodeRoom leastRoom;

  void noteLeastRoom(@Nullable NodeRoom replica) {
    leastRoom = replica;
  }

  /** With less free space, a change of the schema would stall, or stop a replica. */
  ReindexReport report(Manifest staged, DiskSpace space, boolean isDone, boolean isExhausted) {
    LongSummaryStatistics segments =
        staged.segments().stream()
            .mapToLong(segment -> segment.live().segment().bytes().file().byteSize())
            .summaryStatistics();
    long largest = Math.max(0, segments.getMax());
    int sharers = staged.config().limits().nodesPerDisk();
    long ownBytes = (segments.getSum() + (REWRITE_FACTOR - 1) * largest) * sharers;
    var own = new ReindexReport(ownBytes, space.mergeableBytes(), isDone, isExhausted, null);
    if (leastRoom == null) {
      return own;
    }
    // A replica has no scratch file.
    long neededBytes = (segments.getSum() + largest) * sharers;
    long spareBytes = space.spareBytesIn(leastRoom.totalBytes());
    return own.and(new ReindexReport(neededBytes, spareBytes, true, false, leastRoom.node()));
  }

  /** The room that a merge of segments must be given, as a multiple of its inputs. */
  int factor(Manifest state) {
    Schema next = state.nextSchema();
    return next == null ? 1 : next.equals(outgrownBy) ? learntFactor : REWRITE_FACTOR;
  }

  /**
   * Learns from a merge that ran out of room. If it took more than it was given, so would the next,
   * and each would stop the writes.
   *
   * @param spillBytes what its scratch file would have come to, and so its second edition too
   */
  void ranOut(Manifest state, long inputBytes, long writtenBytes, long spillBytes) {
    if (state.nextSchema() != null && inputBytes > 0 && writtenBytes > inputBytes * factor(state)) {
      long neededBytes = Math.max(writtenBytes, inputBytes + 2 * spillBytes);
      learntFactor = Math.toIntExact(Math.ceilDiv(neededBytes, inputBytes));
      outgrownBy = state.nextSchema();
    }
  }

  void metTooLargeListing(Manifest state) {
    tooLargeUnder = state.nextSchema();
  }

  /** Forgets what was learnt of a change that has ended. */
  void review(Manifest state) {
    if (state.nextSchema() == null) {
      outgrownBy = null;
      tooLargeUnder = null;
      lacksRoomSince = OptionalLong.empty();
    }
  }

  /**
   * Whether the next schema's own index has left the disk short, or has left no room for a rewrite
   * that it needs. It may prove far larger than the one in force, by which it was judged. After a
   * while it no longer matters what has taken the room.
   *
   * @param waitingBytes the largest input that is still to be rewritten, and is not being so
   */
  boolean isExhausted(Manifest state, DiskSpace space, long waitingBytes, long nowNanos) {
    Schema next = state.nextSchema();
    if (next == null) {
      return false;
    }
    long editionsBytes =
        state.segments().stream()
            .filter(segment -> segment.hasEdition(next))
            .mapToLong(segment -> segment.part().lengthBytes() - segment.bytes().file().byteSize())
            .sum();
    long rewriteLacksBytes = waitingBytes * factor(state) - space.mergeableLaterBytes();
    lacksRoomSince =
        rewriteLacksBytes > 0
            ? OptionalLong.of(lacksRoomSince.orElse(nowNanos))
            : OptionalLong.empty();
    return next.equals(tooLargeUnder)
        || nowNanos - lacksRoomSince.orElse(nowNanos) > CROWDED_OUT.toNanos()
        || (space.lackingBytes() > 0 && space.lackingBytes() <= editionsBytes)
        || (rewriteLacksBytes > 0
            && (next.equals(outgrownBy) || rewriteLacksBytes <= editionsBytes));
  }
}
