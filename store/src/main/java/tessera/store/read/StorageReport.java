package tessera.store.read;

import java.time.Duration;
import java.util.List;
import tessera.index.segment.LiveSegment;
import tessera.store.memory.MemoryUse;
import tessera.store.segment.StoredSegment;

/**
 * What a store's disk and memory are used for.
 *
 * @param segments those of the newest snapshot, largest first
 * @param pins the oldest kept state, and any others before the newest that are being read
 */
public record StorageReport(List<Segment> segments, List<Pin> pins, MemoryUse memory) {
  public static final StorageReport EMPTY = new StorageReport(List.of(), List.of(), MemoryUse.NONE);

  /** See {@link MemoryUse#privateBytes}. */
  public long indexMemoryBytes() {
    return memory.privateBytes();
  }

  /** One segment. Only a primary knows that it is {@code merging}. */
  public record Segment(
      String name, int listings, int deleted, long bytes, boolean loaded, boolean merging) {
    public static Segment of(StoredSegment stored, boolean merging) {
      LiveSegment live = stored.live();
      return new Segment(
          stored.id().name(),
          live.liveCount(),
          live.deleted(),
          stored.part().lengthBytes(),
          stored.bytes().isLoaded(),
          merging);
    }
  }

  /**
   * One old state.
   *
   * @param age since it stopped being the newest
   * @param bytes the segments and log that only it and later old states need
   */
  public record Pin(long snapshot, Duration age, long bytes, int readers) {
    /** A merge gives a snapshot a further state. */
    Pin withReadersOf(Pin later) {
      return new Pin(snapshot, age, bytes, readers + later.readers);
    }
  }
}
