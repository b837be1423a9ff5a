package tessera.server.read;

import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.gather.ExportMerge;
import tessera.cluster.gather.ExportShare;

/** The text of an export of all the partitions. Its thread waits for them, but for no client. */
final class GatheredLines implements ExportText {
  private final HeavyWorkLimiter limiter;
  private final AnswerBuffer slice = new AnswerBuffer();
  private final ExportMarks marks;
  private final ExportMerge<ParsedExport.Place> merge;
  private long count;
  private boolean isSent = true;
  private boolean done;

  GatheredLines(
      ParsedExport export, byte @Nullable [] after, HeavyWorkLimiter limiter, int partitions) {
    this.limiter = limiter;
    this.marks = new ExportMarks(export, slice);
    this.merge =
        new ExportMerge<>(partitions, AskedExport.requestFor(export), after, export::placeOf);
  }

  @Override
  public AnswerBuffer opening(long versionFloor) {
    return marks.opening(versionFloor);
  }

  @Override
  public long heldBytes() {
    return slice.json().bytes().length + merge.heldBytes();
  }

  @Override
  public AnswerBuffer nextSlice(PinnedRead read, Runnable coverMemory) {
    if (isSent) {
      slice.clear();
      isSent = false;
    }
    fill(read);
    if (slice.length() == 0) {
      merge.take(read.askAndWait(Ask.Kind.EXPORT, merge.asks()));
      coverMemory.run();
      fill(read);
    }
    return slice;
  }

  private void fill(PinnedRead read) {
    try (var turns = new HeavyWorkTurns(limiter, read::check, System.nanoTime())) {
      turns.giveWay(System.nanoTime());
      for (ExportShare.Entry entry;
          slice.length() < SLICE_BYTES && (entry = merge.next()) != null; ) {
        slice.json().append(entry.lines());
        if (entry.counts()) {
          marks.cursorIfDue(++count, entry::place);
        }
      }
    }
    if (!done && merge.isDone()) {
      marks.done(count);
      done = true;
    }
  }

  @Override
  public void markSent() {
    isSent = true;
  }

  /** The partitions have checked their own pins, so an unsent slice is given again as it is. */
  @Override
  public void rewind() {}

  @Override
  public boolean isDone() {
    return done;
  }
}
