package tessera.index.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.List;
import tessera.index.schema.Schema;

/** Merges the live listings of several segments into one, with nothing per listing on the heap. */
public final class SegmentMerger {
  private SegmentMerger() {}

  /** Where each input's listings went. Valid while the scratch arena lives. */
  public interface Moves {
    /** The number of listings in the output. If 0, nothing was written. */
    int size();

    /** The position in the output of an input's listing, or -1 if it was already deleted. */
    int moved(int input, int position);
  }

  /** Streams the output, verifying every block that it reads. */
  public static Moves merge(
      List<LiveSegment> inputs, Schema schema, OutputStream out, Arena scratch) throws IOException {
    throw new UnsupportedOperationException();
  }
}
