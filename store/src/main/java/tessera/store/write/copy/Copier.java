package tessera.store.write.copy;

import java.util.List;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.follow.SourceStream;
import tessera.store.id.GroupId;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.part.Blob;

/** Logs one group's copies, for as long as its cluster follows and its leader's epoch lasts. */
public abstract sealed class Copier permits OrderingCopier, PartitionCopier {
  final StoreContext context;
  final LogTail tail;
  final CopyQueue queue;
  private boolean isDue;
  private boolean closed;

  Copier(StoreContext context, LogTail tail, BlobStore blobs, GroupId group) {
    this.context = context;
    this.tail = tail;
    this.queue = new CopyQueue(tail, blobs, group, this::advanceSoon);
  }

  /** Logs and starts whatever is due. */
  abstract void step();

  public List<SourceStream> streams() {
    return List.of(queue);
  }

  public List<Blob> offers() {
    return queue.offers();
  }

  public void approve(Blob offer) {
    queue.approve(offer);
  }

  public void advance() {
    if (closed || !tail.isSound()) {
      return;
    }
    try {
      step();
    } catch (DiskFullException full) {
      // The next tick tries again.
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
  }

  /** An idle source still logs, and would in time drop the record at which this log last stood. */
  public void tick() {
    queue.tick();
    if (tail.isSound() && tail.staged().prepared() == null && !tail.isFull()) {
      try {
        queue.progress().ifPresent(this::log);
      } catch (DiskFullException full) {
        // The next tick tries again.
      }
    }
  }

  public void close() {
    closed = true;
    queue.breakOff();
  }

  /** Logs, one by one, the records at the head of the queue that belong to no round. */
  void logBetweenRounds() {
    while (tail.isSound() && tail.staged().prepared() == null && !tail.isFull()) {
      LogRecord first = queue.all().findFirst().orElse(null);
      if (first == null || first.edit() instanceof Edit.OfRound || !queue.isReady(first)) {
        return;
      }
      try {
        log(queue.parcelOf(List.of(first)));
      } catch (RecordTooLargeException byItsHeader) {
        queue.breakOff();
      }
    }
  }

  void log(Parcel parcel) {
    tail.append(parcel.copy(), parcel.inlineParts());
    queue.onApplied();
  }

  private void advanceSoon() {
    if (!isDue) {
      isDue = true;
      context
          .jobs()
          .later(
              () -> {
                isDue = false;
                advance();
              });
    }
  }
}
