package tessera.server.read;

import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.cluster.gather.ExportShare;
import tessera.index.Json;
import tessera.store.changes.ChangeScan;
import tessera.store.changes.ChangeScan.Change;

/** The text of an export of the changes to this node's own listings. */
final class ChangeLines implements ExportText {
  private record Progress(BytesRef id, long count) {}

  private final ParsedExport export;
  private final HeavyWorkLimiter limiter;
  private final AnswerBuffer slice = new AnswerBuffer();
  private final ExportMarks marks;

  /** For a gatherer, which counts the lines and ends them. */
  private final @Nullable ExportShare share;

  private Progress sent;
  private Progress produced;
  private @Nullable ChangeScan scan;
  private boolean done;

  ChangeLines(
      ParsedExport export,
      ParsedExport.Place after,
      HeavyWorkLimiter limiter,
      ExportLines.@Nullable Asked asked) {
    this.export = export;
    this.limiter = limiter;
    this.share = asked == null ? null : asked.share();
    this.marks = new ExportMarks(export, slice);
    this.sent = new Progress(Objects.requireNonNullElse(after.changedId(), new BytesRef()), 0);
    this.produced = sent;
  }

  @Override
  public void prepare(PinnedRead read) {
    var _ = scanOf(read);
  }

  @Override
  public AnswerBuffer opening(long versionFloor) {
    return marks.opening(versionFloor);
  }

  @Override
  public long heldBytes() {
    return slice.json().bytes().length + (scan == null ? 0 : scan.heldBytes());
  }

  @Override
  public AnswerBuffer nextSlice(PinnedRead read, Runnable coverMemory) {
    slice.clear();
    produced = sent;
    try (var turns = new HeavyWorkTurns(limiter, read::check, System.nanoTime())) {
      turns.giveWay(System.nanoTime());
      List<Change> changes = scanOf(read).step();
      coverMemory.run();
      changes.forEach(this::append);
    }
    done = scanOf(read).isDone();
    if (done && share == null) {
      marks.done(produced.count);
    }
    return slice;
  }

  @Override
  public void markSent() {
    sent = produced;
  }

  @Override
  public void rewind() {
    scan = null;
    done = false;
  }

  @Override
  public boolean isDone() {
    return done;
  }

  private ChangeScan scanOf(PinnedRead read) {
    if (scan == null) {
      long sinceSeq = Objects.requireNonNull(export.extras().since()).snapshot().seq();
      scan =
          new ChangeScan(
              read.changes(), read.config(), read.index(), export.request(), sinceSeq, sent.id);
    }
    return scan;
  }

  private void append(Change change) {
    BytesRef listing = change.listing();
    if (listing == null) {
      byte[] id = Json.MAPPER.writeValueAsBytes(change.id().utf8ToString());
      slice.append("{\"deleted\":").json().append(id, 0, id.length);
    } else {
      slice.append("{\"listing\":").json().append(listing);
    }
    slice.append("}\n");
    produced = new Progress(change.id(), produced.count + 1);
    byte[] place = BytesRef.deepCopyOf(change.id()).bytes;
    if (share == null) {
      marks.cursorIfDue(produced.count, () -> place);
    } else {
      share.add(new ExportShare.Entry(/* counts= */ true, place, slice.json().get()));
      slice.clear();
    }
  }
}
