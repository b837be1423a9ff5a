package tessera.store.write.copy;

import java.util.List;
import java.util.Optional;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.follow.SourceStream;
import tessera.store.id.GroupId;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.part.Blob;
import tessera.store.part.SourceShare;

/** Logs one group's copies, for as long as its cluster follows and its leader's epoch lasts. */
public abstract sealed class Copier permits OrderingCopier, PartitionCopier {
  final StoreContext context;
  final LogTail tail;
  final CopyQueues queues;
  private final ImageRoom room;
  private boolean isDue;
  private boolean closed;

  Copier(StoreContext context, LogTail tail, BlobStore blobs, GroupId group) {
    this.context = context;
    this.tail = tail;
    var share = new SourceShare(group, tail.staged().lineage().sourcePartitions());
    this.room = new ImageRoom(context, blobs);
    this.queues = new CopyQueues(tail, blobs, share, room, this::advanceSoon);
    blobs.deltas().setQueuedParts(queues::inlinePart);
  }

  /** Logs and starts whatever is due. */
  abstract void step();

  public List<SourceStream> streams() {
    return List.copyOf(queues.all());
  }

  public List<Blob> offers() {
    return queues.offers();
  }

  public void approve(Blob offer) {
    queues.all().forEach(queue -> queue.approve(offer));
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

  public void tick() {
    queues.tick();
    List<Blob> files = queues.imageFiles();
    if (queues.all().stream().noneMatch(queue -> queue.wantsImage() || queue.isBroken())) {
      room.forget();
    } else if (!files.isEmpty() && room.hasRunOut(files)) {
      breakOff();
      advanceSoon();
    }
  }

  public void close() {
    closed = true;
    breakOff();
  }

  /** Logs, one by one, the records that belong to no round. */
  void logBetweenRounds() {
    while (mayLog()) {
      Optional<Parcel> next = queues.betweenRounds();
      if (next.isEmpty()) {
        break;
      }
      log(next.get());
    }
  }

  boolean mayLog() {
    return tail.isSound() && tail.staged().prepared() == null && !tail.isFull();
  }

  void log(Parcel parcel) {
    try {
      tail.append(parcel.copy(), parcel.inlineParts());
      onApplied();
    } catch (RecordTooLargeException tooLarge) {
      breakOff();
    }
  }

  void onApplied() {
    queues.all().forEach(CopyQueue::onApplied);
  }

  /** Only images can now bring it on. */
  void breakOff() {
    queues.all().forEach(CopyQueue::breakOff);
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
