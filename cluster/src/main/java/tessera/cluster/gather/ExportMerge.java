package tessera.cluster.gather;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the partitions' {@link ExportShare}s of one snapshot into the order of one index. A place
 * means the same in every partition, so one cursor resumes them all. One thread at a time uses it.
 */
public final class ExportMerge<P extends Comparable<P>> {
  /** What an entry takes of the heap beside its lines. */
  private static final int ENTRY_BYTES = 400;

  private record Placed<P>(P place, ExportShare.Entry entry) {}

  private final ExportShare.Wanted first;
  private final Function<byte[], P> placeOf;
  private final List<Lane> lanes;
  private final Queue<Lane> byNextPlace =
      new PriorityQueue<>(Comparator.comparing(lane -> lane.entries.element().place));
  private boolean needsShares = true;

  /**
   * @param first what every partition is asked first, even for a slice: 0.4.0 may have misplaced
   *     some of that
   * @param placeOf reads the places of their entries
   */
  public ExportMerge(int partitions, ExportShare.Wanted first, Function<byte[], P> placeOf) {
    this.first = first;
    this.placeOf = placeOf;
    this.lanes = Stream.generate(() -> new Lane(first.after())).limit(partitions).toList();
  }

  /** The next entry. Null at the end, and whenever {@link #asks} must be answered first. */
  public ExportShare.@Nullable Entry next() {
    if (needsShares || byNextPlace.isEmpty()) {
      return null;
    }
    Lane lane = byNextPlace.remove();
    ExportShare.Entry entry = lane.entries.remove().entry;
    lane.heldBytes -= costOf(entry);
    if (lane.entries.isEmpty()) {
      needsShares = !lane.hasEnded;
    } else {
      byNextPlace.add(lane);
    }
    return entry;
  }

  public boolean isDone() {
    return !needsShares && byNextPlace.isEmpty();
  }

  /** Partitions run dry at about the same time, so all that run low are asked together. */
  public byte[][] asks() {
    byte[][] asks = new byte[lanes.size()][];
    for (int partition = 0; partition < asks.length; partition++) {
      Lane lane = lanes.get(partition);
      if (!lane.hasEnded && lane.heldBytes <= lane.shareBytes / 2) {
        asks[partition] =
            new ExportShare.Wanted(first.request(), first.decisions(), lane.after).encode();
      }
    }
    return asks;
  }

  public void take(byte[][] replies) {
    for (int partition = 0; partition < replies.length; partition++) {
      if (replies[partition] != null) {
        lanes.get(partition).add(replies[partition]);
      }
    }
    byNextPlace.clear();
    lanes.stream().filter(lane -> !lane.entries.isEmpty()).forEach(byNextPlace::add);
    needsShares = lanes.stream().anyMatch(lane -> lane.entries.isEmpty() && !lane.hasEnded);
  }

  /** No less than what it takes of the heap. An entry keeps all of its share. */
  public long heldBytes() {
    return lanes.stream().mapToLong(lane -> lane.heldBytes + lane.shareBytes).sum();
  }

  private static long costOf(ExportShare.Entry entry) {
    return (long) entry.lines().length + ENTRY_BYTES;
  }

  private final class Lane {
    private final Queue<Placed<P>> entries = new ArrayDeque<>();
    private byte @Nullable [] after;
    private long heldBytes;
    private long shareBytes;
    private boolean hasEnded;

    Lane(byte @Nullable [] after) {
      this.after = after;
    }

    void add(byte[] share) {
      shareBytes = 0;
      for (ByteBuffer in = ExportShare.entriesOf(share); in.hasRemaining(); ) {
        ExportShare.Entry entry = ExportShare.Entry.read(in);
        entries.add(new Placed<>(placeOf.apply(entry.place()), entry));
        after = entry.place();
        shareBytes += costOf(entry);
      }
      heldBytes += shareBytes;
      hasEnded = ExportShare.isLast(share);
    }
  }
}
