package tessera.store.merge;

import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.LongSummaryStatistics;
import tessera.index.schema.Schema;
import tessera.store.file.Room;
import tessera.store.manifest.Manifest;

/** Whether the primary's disk can hold a second edition of every segment. */
public final class ReindexRoom {
  /** A rewrite holds two editions, and the scratch file from which it makes the second. */
  static final int REWRITE_FACTOR = 3;

  private ReindexRoom() {}

  /** Refuses a change of the schema that would stall for want of room, having filled the disk. */
  public static void require(Manifest staged, Room room) {
    LongSummaryStatistics segments =
        staged.segments().stream()
            .mapToLong(segment -> segment.live().segment().bytes().file().byteSize())
            .summaryStatistics();
    long largest = Math.max(0, segments.getMax());
    long needed =
        (segments.getSum() + (REWRITE_FACTOR - 1) * largest)
            * staged.config().limits().nodesPerDisk();
    if (needed > room.mergeableBytes()) {
      throw UNAVAILABLE.because(
          "indexing every listing again needs %d MiB of free disk space, and the primary can spare %d"
              .formatted(Math.ceilDiv(needed, 1 << 20), room.mergeableBytes() >> 20));
    }
  }

  /**
   * Whether the disk is short for the sake of the next schema. Its index may prove far larger than
   * the one in force, by which it was judged.
   */
  public static boolean isExhausted(Manifest staged, Room room) {
    Schema next = staged.nextSchema();
    return next != null
        && room.lackingBytes() > 0
        && room.lackingBytes()
            <= staged.segments().stream()
                .filter(segment -> segment.hasEdition(next))
                .mapToLong(
                    segment -> segment.part().lengthBytes() - segment.bytes().file().byteSize())
                .sum();
  }
}
