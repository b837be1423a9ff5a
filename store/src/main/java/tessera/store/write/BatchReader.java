package tessera.store.write;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.ExactValue;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Origin;
import tessera.index.listing.RejectedLine;
import tessera.index.listing.ValidLines;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.write.Document;

/** Prepares the lines of one batch, within its limits and while the heap has room. Used once. */
final class BatchReader {
  /** Each is put again to every listing that an earlier one has changed. */
  private static final int MAX_SELECTING_LINES = 32;

  static final int MAX_FILTER_VALUES = 100_000;

  /** A line's objects, here and in its flush. */
  private static final int LINE_BYTES = 512;

  /** A patch is held as it was sent, as an overlay and in its record. */
  private static final int PATCH_COPIES = 3;

  private static final int FILTER_VALUE_BYTES = 160;

  /** The most that reading and analysing a line takes meanwhile, for each of its bytes. */
  private static final long READING_GROWTH = 80;

  private final Schema schema;
  private final HeapPool.Account heap;
  private final List<Batch.Line> lines = new ArrayList<>();
  private final WorkLimit work = new WorkLimit();
  private long buildBytes;
  private long otherBytes;
  private int filterValues;
  private int selectingLines;
  private boolean selectsByWords;

  BatchReader(Schema schema, HeapPool.Account heap) {
    this.schema = schema;
    this.heap = heap;
  }

  /** Throws the batch's refusal, which is {@code overloaded} if the heap has no room for it. */
  List<Batch.Line> read(byte[] ndjson, IntUnaryOperator numbering) {
    try {
      OperationReader.parse(ndjson, numbering, schema, this::expect, this::add);
    } finally {
      heap.stopGrowing();
    }
    var _ = heap.resize(heapBytes());
    return lines;
  }

  /** Checks each line by itself, and analyses none. */
  ValidLines withoutInvalid(byte[] ndjson) {
    try {
      ValidLines valid = ValidLines.of(ndjson, schema, this::expect, this::checkFilters);
      if (!valid.rejected().isEmpty()) {
        otherBytes += ndjson.length;
        otherBytes += (long) valid.rejected().size() * (LINE_BYTES + RejectedLine.MAX_DETAIL_BYTES);
        heap.await(heapBytes());
      }
      return valid;
    } finally {
      heap.stopGrowing();
    }
  }

  private void checkFilters(Operation operation) {
    if (operation instanceof Operation.Dependent dependent) {
      var _ = DependentOperation.of(dependent, schema);
    }
  }

  /** How many operations it has read whole. */
  int count() {
    return lines.size();
  }

  MatchLimits limits() {
    return selectingLines == 0 ? MatchLimits.NONE : MatchLimits.of(lines);
  }

  boolean selectsByWords() {
    return selectsByWords;
  }

  long heapBytes() {
    return Math.min(buildBytes + otherBytes, HeapBudget.OF_THIS_JVM.batchBytes());
  }

  /** Less than half of what indexing will take is in use yet. */
  private void expect(int lineBytes) {
    long readingBytes = READING_GROWTH * Math.min(lineBytes, OperationReader.MAX_LISTING_BYTES);
    heap.await(Math.min(heapBytes() / 2 + readingBytes, HeapBudget.OF_THIS_JVM.batchBytes()));
  }

  private void add(Operation operation) {
    Operation plain = operation;
    if (operation instanceof Operation.Dependent dependent) {
      plain = dependent.plain();
      otherBytes += PATCH_COPIES * (length(dependent.where()) + length(dependent.precondition()));
      otherBytes += PATCH_COPIES * length(dependent.restored());
    }
    if (plain instanceof Operation.Put put) {
      work.analyse(put.listing(), schema);
    } else if (plain instanceof Operation.Patch patch) {
      otherBytes += PATCH_COPIES * length(patch.changes());
    }
    Batch.Line line = Batch.line(operation, schema);
    Document document = line.document();
    buildBytes += document == null ? 0 : document.buildBytes();
    WorkLimit.requireRoomToIndex(buildBytes);
    DependentOperation rule = line.rule();
    if (rule != null) {
      filterValues += rule.valueCount();
      selectsByWords |= rule.selectsByWords();
      selectingLines += line.where() == null ? 0 : 1;
      requireAtMost(filterValues, MAX_FILTER_VALUES, "values in all its filters");
      requireAtMost(selectingLines, MAX_SELECTING_LINES, "of delete_where and patch_where");
      int copies = rule.near() == null ? 1 : 3;
      otherBytes += LINE_BYTES + (long) copies * FILTER_VALUE_BYTES * rule.valueCount();
      for (ExactFilter filter : rule.filters()) {
        otherBytes += LINE_BYTES;
        for (ExactValue value : filter.values()) {
          otherBytes += LINE_BYTES + PATCH_COPIES * value.chars();
        }
      }
    }
    Origin origin = plain.origin();
    otherBytes += LINE_BYTES + plain.id().length + (origin == null ? 0 : origin.heapBytes());
    heap.await(heapBytes());
    lines.add(document != null && document.isSwollen() ? line.with(null, rule) : line);
  }

  private static long length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  private static void requireAtMost(int count, int limit, String what) {
    if (count > limit) {
      throw TOO_LARGE.because("a batch may hold up to " + limit + " " + what);
    }
  }
}
