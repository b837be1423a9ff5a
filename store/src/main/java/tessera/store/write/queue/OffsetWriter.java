package tessera.store.write.queue;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.index.Refusal;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.id.SourceOffsets;
import tessera.store.log.Edit;
import tessera.store.log.EditCodec;
import tessera.store.manifest.LogTail;
import tessera.store.write.WriteOutcome;

/**
 * Logs how far feeds are about to write. It names no segment, so it need not wait for a flush. Even
 * a request that raises nothing gets a record, so that a deposed primary answers none.
 */
public final class OffsetWriter {
  /** About what a record and its frame add to an edit. */
  private static final int RECORD_BYTES = 48;

  private final StoreContext context;
  private final LogTail tail;
  private final CommitWaiters waiters;
  private final MarginShare margin;

  public OffsetWriter(StoreContext context, LogTail tail, long clusterId) {
    this.context = context;
    this.tail = tail;
    this.waiters = new CommitWaiters(context, tail, clusterId);
    this.margin = new MarginShare(context.space());
  }

  public void raise(SourceOffsets reached, Consumer<WriteOutcome> done) {
    Optional<Refusal> tooEarly = SourceOffsets.objectionIn(tail.staged().config().formats());
    if (tooEarly.isPresent()) {
      refuse(tooEarly.get(), done);
    } else if (!tail.isSound()) {
      refuse(UNAVAILABLE.because("the primary found damaged data"), done);
    } else if (tail.isFull()) {
      refuse(OVERLOADED.because("the standbys are behind"), done);
    } else {
      try {
        var edit = new Edit.Offsets(reached);
        margin.take(RECORD_BYTES + EditCodec.toBytes(edit).length);
        tail.appendIntoMargin(edit, List.of());
        waiters.add(new WriteOutcome.Raised(tail.staged().log().offsets().ofLogsIn(reached)), done);
      } catch (DiskFullException full) {
        refuse(UNAVAILABLE.because("the primary's disk is full"), done);
      }
    }
  }

  public void refuse(Refusal why, Consumer<WriteOutcome> done) {
    context.jobs().later(() -> done.accept(new WriteOutcome.Refused(why.code(), why.detail())));
  }

  /** Answers all whose record is now committed. */
  public void release() {
    waiters.release();
  }

  public boolean isEmpty() {
    return waiters.size() == 0;
  }

  public void close() {
    waiters.close();
  }
}
