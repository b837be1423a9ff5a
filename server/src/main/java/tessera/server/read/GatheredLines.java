package tessera.server.read;

import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Partitions;
import tessera.cluster.gather.ExportMerge;
import tessera.cluster.gather.ExportShare;
import tessera.index.search.gather.Gather;

/** The text of an export of all the partitions. Its thread waits for them, but for no client. */
final class GatheredLines implements ExportText {
  private final HeavyWorkLimiter limiter;
  private final AnswerBuffer slice = new AnswerBuffer();
  private final ExportMarks marks;
  private final ParsedExport export;
  private final byte @Nullable [] after;
  private @Nullable ExportMerge<ParsedExport.Place> merge;
  private long count;
  private boolean isSent = true;
  private boolean done;

  GatheredLines(ParsedExport export, byte @Nullable [] after, HeavyWorkLimiter limiter) {
    this.limiter = limiter;
    this.marks = new ExportMarks(export, slice);
    this.export = export;
    this.after = after;
  }

  @Override
  public AnswerBuffer opening(long versionFloor) {
    return marks.opening(versionFloor);
  }

  @Override
  public long heldBytes() {
    return slice.json().bytes().length + replyBytes();
  }

  @Override
  public long replyBytes() {
    return merge == null ? 0 : merge.heldBytes();
  }

  /** Each partition that has any of the export gives its first share, or refuses. */
  @Override
  public void prepare(PinnedRead read) {
    ExportMerge<?> begun = mergeOf(read);
    begun.take(read.askAndWait(Ask.Kind.EXPORT, begun.asks()));
  }

  private ExportMerge<?> mergeOf(PinnedRead read) {
    if (merge == null) {
      byte[] decisions = export.isOfChanges() ? new byte[0] : decide(read);
      var first = new ExportShare.Wanted(AskedExport.requestFor(export), decisions, after);
      merge = new ExportMerge<>(read.partitionCount(), first, export::placeOf);
    }
    return merge;
  }

  @Override
  public AnswerBuffer nextSlice(PinnedRead read, Runnable coverMemory) {
    ExportMerge<?> merge = mergeOf(read);
    if (isSent) {
      slice.clear();
      isSent = false;
    }
    fill(merge, read);
    if (slice.length() == 0) {
      merge.take(read.askAndWait(Ask.Kind.EXPORT, merge.asks()));
      coverMemory.run();
      fill(merge, read);
    }
    return slice;
  }

  /** What the words match depends on the whole catalogue. */
  private byte[] decide(PinnedRead read) {
    Gather<byte[]> gather = Gather.decisions(export.members(), read.partitionCount());
    for (var asks = gather.nextAsks(read::check);
        !asks.isEmpty();
        asks = gather.nextAsks(read::check)) {
      byte[][] replies =
          read.askAndWait(Ask.Kind.HEAVY_SEARCH, Partitions.bodiesOf(asks, read.partitionCount()));
      asks.forEach(ask -> gather.accept(ask.partition(), replies[ask.partition()]));
    }
    return gather.write(new BytesRefBuilder());
  }

  private void fill(ExportMerge<?> merge, PinnedRead read) {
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
  public void dropReplies() {
    merge = null;
    slice.clear();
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
