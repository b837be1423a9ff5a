package tessera.index.listing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import tessera.index.ByteSearch;
import tessera.index.schema.Schema;

/**
 * Divides a batch among partitions. Every write of a cluster passes through this on one machine, so
 * it reads little more than ids, and leaves validation to the partitions. Used once.
 */
public final class BatchSplitter {
  /** Its leading blanks are kept, since a refusal may count bytes from the line's start. */
  private record Line(int number, int from, int length) {}

  private final byte[] ndjson;
  private final int partitions;
  private final Schema schema;
  private final SortedMap<Integer, List<Line>> byPartition = new TreeMap<>();
  private final IntStream.Builder idHashes = IntStream.builder();
  private long sizeBytes;
  private int lineCount;
  private int conditionalBytes;
  private int rewrites;
  private boolean onlyDeletes = true;

  private BatchSplitter(byte[] ndjson, int partitions, Schema schema) {
    this.schema = schema;
    this.ndjson = ndjson;
    this.partitions = partitions;
  }

  /**
   * Empty only for a batch that {@link OperationReader} refuses, which says why.
   *
   * @param beforeCopying hears what the shares will take of the heap, and may throw
   */
  public static Optional<SplitBatch> split(
      byte[] ndjson, int partitions, Schema schema, LongConsumer beforeCopying) {
    BatchSplitter splitter = new BatchSplitter(ndjson, partitions, schema);
    if (ndjson.length > OperationReader.MAX_BATCH_BYTES || !splitter.readLines()) {
      return Optional.empty();
    }
    beforeCopying.accept(splitter.sizeBytes);
    return Optional.of(splitter.result());
  }

  private boolean readLines() {
    for (int number = 1, from = OperationReader.textStart(ndjson); from < ndjson.length; number++) {
      int start = OperationReader.skipBlanks(ndjson, from);
      int end = ByteSearch.indexOf(ndjson, start, ndjson.length, '\n');
      if (start < end) {
        LineTarget target =
            end - start > LineReader.MAX_RESTORE_BYTES ? null : LineTarget.of(ndjson, start, end);
        if (target == null || lineCount++ == OperationReader.MAX_LINES) {
          return false;
        }
        add(new Line(number, from, end - from), target);
      }
      from = end + 1;
    }
    return lineCount > 0;
  }

  private void add(Line line, LineTarget target) {
    BytesRef id = target.id();
    int hash = id == null ? 0 : Partitioner.hash(id);
    if (id != null) {
      idHashes.add(hash);
    }
    if (id == null || ExactFilter.isKey(id)) {
      IntStream.range(0, partitions).forEach(partition -> give(line, partition));
    } else {
      give(line, Partitioner.partitionOf(hash, partitions));
    }
    onlyDeletes &= target.deletes();
    if (target.patches() && LineTarget.isRewrite(ndjson, line.from, line.length, schema)) {
      rewrites++;
    }
    conditionalBytes += mayBeConditional(line) ? line.length : 0;
  }

  private void give(Line line, int partition) {
    byPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(line);
    sizeBytes += line.length + 2L * Integer.BYTES;
  }

  /** Each letter of the two names, if it is escaped, begins in the same way. */
  private boolean mayBeConditional(Line line) {
    String text = new String(ndjson, line.from, line.length, ISO_8859_1);
    return text.contains("\"if\"") || text.contains("\"add\"") || text.contains("\\u006");
  }

  private SplitBatch result() {
    List<BatchShare> shares = new ArrayList<>(byPartition.size());
    byPartition.forEach((partition, lines) -> shares.add(share(partition, lines)));
    return new SplitBatch(
        shares,
        idHashes.build().toArray(),
        lineCount,
        sizeBytes,
        conditionalBytes,
        rewrites,
        onlyDeletes);
  }

  private BatchShare share(int partition, List<Line> lines) {
    int[] numbers = new int[lines.size()];
    int length = 0;
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = lines.get(i).number;
      length += lines.get(i).length + (i == 0 ? 0 : 1);
    }
    // With no line break at its end, a share is never longer than its batch.
    ByteBuffer text = ByteBuffer.allocate(length);
    for (Line line : lines) {
      text.put(ndjson, line.from, line.length);
      if (text.hasRemaining()) {
        text.put((byte) '\n');
      }
    }
    return new BatchShare(partition, partitions, text.array(), numbers);
  }
}
