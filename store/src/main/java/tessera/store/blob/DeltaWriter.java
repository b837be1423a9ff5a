package tessera.store.blob;

import static tessera.store.part.Blobs.CHUNK_BYTES;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.store.part.Blob;

/**
 * Turns the ranges that a file shares with its sources into a delta for each chunk. A delta needs
 * no other, so a copy can resume at any chunk, and a chunk without one is simply sent whole.
 */
public final class DeltaWriter {
  /** A shorter range would take about as many bytes to describe. */
  private static final int LEAST_RANGE_BYTES = 5;

  /** About what naming a source takes in a message. */
  private static final int BYTES_PER_SOURCE = 64;

  private final List<Blob> sources;
  private final Map<Long, MergeDelta> deltas = new TreeMap<>();
  private long roomBytes;

  // The delta that is being written.
  private final BytesRefBuilder steps = new BytesRefBuilder();
  private final long[] sourceEnds;
  private long chunkOffset;
  private long describedUpTo;
  private long copiedBytes;

  // The last range, which the next may prolong.
  private long offset;
  private int source;
  private long sourceOffset;
  private long length;

  /** Chunks go without deltas once these take {@code mostBytes}. */
  public DeltaWriter(List<Blob> sources, long mostBytes) {
    this.sources = sources;
    this.sourceEnds = new long[sources.size()];
    this.roomBytes = mostBytes;
  }

  /** Ranges must come in ascending order, both of the file and of each source. */
  public void add(long nextOffset, int nextSource, long nextSourceOffset, int nextLength) {
    if (nextSource != source
        || nextOffset != offset + length
        || nextSourceOffset != sourceOffset + length) {
      writeRange();
      offset = nextOffset;
      source = nextSource;
      sourceOffset = nextSourceOffset;
    }
    length += nextLength;
  }

  /** The deltas, by the offsets of their chunks. */
  public Map<Long, MergeDelta> finish() {
    writeRange();
    endChunk();
    return deltas;
  }

  private void writeRange() {
    while (length >= LEAST_RANGE_BYTES) {
      if (offset >= chunkOffset + CHUNK_BYTES) {
        endChunk();
        chunkOffset = offset - offset % CHUNK_BYTES;
        describedUpTo = chunkOffset;
      }
      int step = (int) Math.min(length, chunkOffset + CHUNK_BYTES - offset);
      long skip = sourceOffset - sourceEnds[source];
      DeltaSteps.append(steps, (int) (offset - describedUpTo), source, skip, step);
      copiedBytes += step;
      offset += step;
      sourceOffset += step;
      length -= step;
      describedUpTo = offset;
      sourceEnds[source] = sourceOffset;
    }
    length = 0;
  }

  private void endChunk() {
    long costBytes = steps.length() + (long) BYTES_PER_SOURCE * sources.size();
    if (costBytes < copiedBytes && steps.length() <= roomBytes) {
      deltas.put(
          chunkOffset, new MergeDelta(sources, Arrays.copyOf(steps.bytes(), steps.length())));
      roomBytes -= steps.length();
    }
    steps.clear();
    Arrays.fill(sourceEnds, 0);
    copiedBytes = 0;
  }
}
