package tessera.store.write.copy;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tessera.store.blob.BlobStore;
import tessera.store.id.StreamPosition;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.SourceShare;
import tessera.store.round.RoundsEnd;

/** All of one group's streams, from which it takes the source's rounds together. */
final class CopyQueues {
  /** What the streams have of a goal. */
  sealed interface Gathered {}

  record Whole(Parcel parcel) implements Gathered {}

  record NotYet() implements Gathered {}

  /** They do not lead there, or not within what a queue holds. */
  record Never() implements Gathered {}

  private final LogTail tail;
  private final BlobStore blobs;
  private final SourceShare share;
  private final List<CopyQueue> queues;

  CopyQueues(LogTail tail, BlobStore blobs, SourceShare share, ImageRoom room, Runnable onNews) {
    this.tail = tail;
    this.blobs = blobs;
    this.share = share;
    this.queues =
        IntStream.range(0, share.sources().size())
            .mapToObj(stream -> new CopyQueue(tail, blobs, share, stream, room, onNews))
            .toList();
  }

  List<CopyQueue> all() {
    return queues;
  }

  CopyQueue first() {
    return queues.getFirst();
  }

  List<Blob> offers() {
    return queues.stream().flatMap(queue -> queue.offers().stream()).toList();
  }

  /** The bytes of a part that a queued record holds, by this cluster's name for it. */
  Optional<byte[]> inlinePart(Blob own) {
    return queues.stream().flatMap(queue -> queue.inlinePart(own).stream()).findFirst();
  }

  /** Those of the images that have come, by this cluster's names. */
  List<Blob> imageFiles() {
    return queues.stream().flatMap(CopyQueue::imageFiles).toList();
  }

  void tick() {
    Set<Blob> offers = Set.copyOf(offers());
    offers.forEach(blobs::renew);
    queues.forEach(queue -> queue.keepApproved(offers));
  }

  boolean isBroken() {
    return queues.stream().anyMatch(CopyQueue::isBroken);
  }

  /**
   * The next record of a stream that belongs to no round. Failing that it is word of how far a
   * stream has come: an idle source still logs, and would in time drop the record at which this log
   * stands.
   */
  Optional<Parcel> betweenRounds() {
    for (int stream = 0; stream < queues.size(); stream++) {
      CopyQueue queue = queues.get(stream);
      Copied next = queue.records().stream().findFirst().orElse(null);
      Optional<StreamPosition> progress = queue.progress();
      if (next != null && next.ends() == null && queue.isReady(next)) {
        return Optional.of(new Packing().add(stream, next).parcel());
      } else if (progress.isPresent()) {
        return Optional.of(new Packing().reach(stream, progress.get()).parcel());
      }
    }
    return Optional.empty();
  }

  /** All records up to the end of one of the source's rounds, round by round. */
  Gathered recordsThrough(RoundsEnd goal) {
    var packing = new Packing();
    List<Iterator<Copied>> rest = queues.stream().map(queue -> queue.records().iterator()).toList();
    RoundsEnd reached;
    do {
      reached = null;
      // The first stream ends the round, so it comes last.
      for (int stream = queues.size() - 1; stream >= 0; stream--) {
        RoundsEnd own = null;
        while (own == null) {
          if (!rest.get(stream).hasNext()) {
            return queues.get(stream).isFull() ? new Never() : new NotYet();
          }
          Copied record = rest.get(stream).next();
          if (!queues.get(stream).isReady(record)) {
            queues.get(stream).noteAwaited(record);
            return new NotYet();
          }
          packing.add(stream, record);
          own = record.ends();
        }
        if (reached != null && !reached.equals(own)) {
          return new Never();
        }
        reached = own;
      }
    } while (Objects.requireNonNull(reached).round() < goal.round());
    return reached.equals(goal) ? new Whole(packing.parcel()) : new Never();
  }

  /** An image of each stream at that end. */
  Gathered imagesAt(RoundsEnd goal) {
    if (!queues.stream().allMatch(CopyQueue::isImageReady)) {
      return new NotYet();
    }
    List<Manifest> images = queues.stream().map(queue -> queue.outline().orElseThrow()).toList();
    if (!images.stream().map(this::endOf).allMatch(goal::equals)) {
      return new Never();
    }
    List<StreamPosition> through =
        images.stream()
            .map(image -> new StreamPosition(image.lineage().timeline(), image.id()))
            .toList();
    List<Edit> edits = queues.stream().<Edit>map(CopyQueue::adoption).toList();
    return new Whole(new Parcel(new Edit.Copy(share, through, edits), List.of()));
  }

  /** As {@link Copied#ends}. */
  RoundsEnd endOf(Manifest image) {
    return share.sourcePartitions() > 1
        ? image.roundsEnd()
        : new RoundsEnd(image.position().value(), image.tokenEpoch(), 0, null);
  }

  private final class Packing {
    private final List<StreamPosition> through =
        new ArrayList<>(tail.staged().log().following().copied());
    private final List<Edit> edits = new ArrayList<>();
    private final List<byte[]> inlineParts = new ArrayList<>();

    Packing add(int stream, Copied record) {
      edits.addAll(record.edits());
      inlineParts.addAll(record.inlineParts().values());
      return reach(stream, queues.get(stream).positionOf(record));
    }

    Packing reach(int stream, StreamPosition position) {
      through.set(stream, position);
      return this;
    }

    Parcel parcel() {
      return new Parcel(new Edit.Copy(share, through, edits), inlineParts);
    }
  }
}
