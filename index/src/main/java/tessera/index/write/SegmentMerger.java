package tessera.index.write;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.List;
import tessera.index.io.Scratch;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.index.segment.SharedRanges;

/** Merges the live listings of several segments into one, with nothing per listing on the heap. */
public final class SegmentMerger {
  private SegmentMerger() {}

  /** Where each input's listings went. Valid while its arena lives. */
  public interface Moves extends SharedRanges.Origins {
    /** The number of listings in the output. If 0, nothing was written. */
    int size();

    /** The doc in the output of an input's listing, or -1 if it was already deleted. */
    int moved(int input, int doc);
  }

  /**
   * Streams the output, which is to be discarded if this throws. The bytes are those that {@link
   * SegmentBuilder} would give for the same listings.
   *
   * @param moves gives zeroed memory for the result, as the JDK's arenas do
   */
  public static Moves merge(
      List<LiveSegment> inputs,
      Schema schema,
      int format,
      OutputStream out,
      Arena moves,
      Scratch scratch)
      throws IOException {
    return SegmentAccess.of(
        inputs,
        readers -> {
          long liveCount = readers.stream().mapToLong(LiveSegment::liveCount).sum();
          if (liveCount == 0) {
            return new MergeOrder(readers, 0, moves);
          }
          MergeOrder order = new MergeOrder(readers, SegmentWriter.checkSize(liveCount), moves);
          try (Arena arena = scratch.newArena()) {
            SegmentWriter.write(
                new MergeSource(readers, schema, order, arena), schema, format, out, scratch);
          }
          return order;
        });
  }

  /** The same, where memory is no concern. */
  public static Moves merge(
      List<LiveSegment> inputs, Schema schema, int format, OutputStream out, Arena moves)
      throws IOException {
    return merge(inputs, schema, format, out, moves, Scratch.IN_MEMORY);
  }
}
