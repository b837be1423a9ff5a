package tessera.store.write.copy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.blob.BlobStore;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.checkpoint.Image;
import tessera.store.follow.SourceStream;
import tessera.store.id.GroupId;
import tessera.store.id.StreamPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.segment.CatchUpRound;

/** The records or the image that have come from one group of the source, until they are logged. */
final class CopyQueue implements SourceStream {
  private static final Logger LOG = LoggerFactory.getLogger(CopyQueue.class);

  private static final long FULL_BYTES = 32 << 20;
  private static final int FULL_RECORDS = 4096;

  /** Above the number of any part that a leader makes. */
  private static final long CHECKPOINT_NUMBERS = 1L << 59;

  private final LogTail tail;
  private final BlobStore blobs;
  private final GroupId group;
  private final Runnable onNews;
  private final Deque<LogRecord> records = new ArrayDeque<>();

  /** The files that a commit set has, so that a record which names them will not wait. */
  private final Set<Blob> approved = new HashSet<>();

  private long bytes;
  private List<Blob> expected = List.of();

  /** Where the stream goes on, unless it is broken. */
  private @Nullable StreamPosition next;

  private @Nullable ImageOf wantedImage;
  private @Nullable Image image;

  CopyQueue(LogTail tail, BlobStore blobs, GroupId group, Runnable onNews) {
    this.tail = tail;
    this.blobs = blobs;
    this.group = group;
    this.onNews = onNews;
    restart();
  }

  @Override
  public GroupId source() {
    return group;
  }

  @Override
  public Want want() {
    if (wantedImage != null) {
      return image == null ? wantedImage : new Nothing();
    }
    return next == null || isFull() ? new Nothing() : new Records(next);
  }

  @Override
  public void copy(StreamPosition asked, List<LogRecord> arrived) {
    if (!asked.equals(next)) {
      return;
    }
    for (LogRecord record : arrived) {
      if (next == null || !add(next, record)) {
        break;
      }
    }
    onNews.run();
  }

  /** A timeline's first record follows one that no other cluster knows. */
  private boolean add(StreamPosition position, LogRecord record) {
    if (position.timeline() == timeline() && !record.previous().equals(position.after())) {
      return false;
    }
    next = new StreamPosition(timeline(), record.id());
    switch (record.edit()) {
      case Edit.Align _, Edit.Ancestors _, Edit.Copy _, Edit.DecideCopy _ -> breakOff();
      case Edit.Group _, Edit.Reclaim _ -> {}
      case Edit.Lead _ when !group.ordersWrites() -> {}
      case Edit.Merge merge when !group.ordersWrites() && !merge.kind().isSegment() -> {}
      default -> {
        if (record.edit() instanceof Edit.Prepare && endsWithAPrepare()) {
          bytes -= records.removeLast().bytes().length;
        }
        records.add(record);
        bytes += record.bytes().length;
      }
    }
    return true;
  }

  @Override
  public void copy(Image arrived) {
    if (wantedImage != null && image == null && !isBehindTheLog(arrived)) {
      image = arrived;
      onNews.run();
    }
  }

  /** It may come from a node that lags. Only the ordering group chooses the round. */
  private boolean isBehindTheLog(Image arrived) {
    StreamPosition copied = copied();
    return group.ordersWrites()
        && copied != null
        && copied.timeline() == timeline()
        && arrived.at().compareTo(copied.after()) < 0;
  }

  @Override
  public void gone(Want asked) {
    if (asked.equals(want()) && !(asked instanceof Nothing)) {
      LOG.info("The source no longer has {}", asked);
      breakOff();
      onNews.run();
    }
  }

  @Override
  public void gone(Blob lacked) {
    if (lacking().contains(lacked)) {
      LOG.info("The source no longer has {}", lacked.name());
      breakOff();
      onNews.run();
    }
  }

  @Override
  public List<Blob> lacking() {
    return needed().filter(blob -> !blobs.holds(local(blob))).toList();
  }

  @Override
  public void expect(List<Blob> offers) {
    expected = List.copyOf(offers);
  }

  /** An image's checkpoint is named by its record, as this log's own are. */
  @Override
  public Blob local(Blob ofSource) {
    PartId id = PartId.parse(ofSource.name()).orElseThrow();
    return id.kind() == PartId.Kind.IMAGE
        ? new Blob(
            new PartId(PartId.Kind.PREPARED, id.epoch(), CHECKPOINT_NUMBERS + id.number()).name(),
            ofSource.lengthBytes(),
            ofSource.checksum())
        : ofSource;
  }

  @Override
  public void onFile() {
    onNews.run();
  }

  /** The files that are held, for the group's other nodes to copy ahead. */
  List<Blob> offers() {
    return Stream.concat(needed(), expected.stream())
        .map(this::local)
        .distinct()
        .filter(blobs::holds)
        .dropWhile(CatchUpRound::is)
        .toList();
  }

  void approve(Blob offer) {
    if (approved.add(offer)) {
      onNews.run();
    }
  }

  void tick() {
    List<Blob> offers = offers();
    offers.forEach(blobs::renew);
    approved.retainAll(Set.copyOf(offers));
  }

  /** Whether it asks for nothing, and only an image can help. */
  boolean isBroken() {
    return next == null && wantedImage == null;
  }

  boolean wantsImage() {
    return wantedImage != null;
  }

  /** A round's two records always fit. */
  boolean isFull() {
    return records.size() >= FULL_RECORDS || (bytes >= FULL_BYTES && !endsWithAPrepare());
  }

  int size() {
    return records.size();
  }

  Stream<LogRecord> all() {
    return records.stream();
  }

  boolean isReady(LogRecord record) {
    return record.needs().stream().allMatch(this::isReady);
  }

  Parcel parcelOf(List<LogRecord> first) {
    return Parcel.of(timeline(), first);
  }

  /** Says only how far the stream has come, if that is further than the log knows. */
  Optional<Parcel> progress() {
    return next == null || !records.isEmpty() || next.equals(copied())
        ? Optional.empty()
        : Optional.of(new Parcel(new Edit.Copy(next, List.of()), List.of()));
  }

  /** The state in the image that has come, without its parts, once its checkpoint is held. */
  Optional<Manifest> outline() {
    return Optional.ofNullable(image)
        .map(whole -> local(whole.checkpoint()))
        .filter(blobs::holds)
        .map(own -> CheckpointCodec.outlineOf(CheckpointCodec.bodyOf(blobs.locate(own))));
  }

  boolean isImageReady() {
    return image != null && needed().map(this::local).allMatch(this::isReady);
  }

  /** Of an image that is ready, and is of this timeline. */
  Parcel imageParcel(long ofTimeline) {
    List<Part> files = needed().map(this::local).map(CopyQueue::partOf).toList();
    var adopt = new Edit.Adopt(files.getLast(), files.subList(0, files.size() - 1));
    var through = new StreamPosition(ofTimeline, Objects.requireNonNull(image).at());
    return new Parcel(new Edit.Copy(through, List.of(adopt)), List.of());
  }

  void askForImage(OptionalLong round) {
    if (!new ImageOf(round).equals(wantedImage)) {
      breakOff();
      wantedImage = new ImageOf(round);
    }
  }

  /** Drops what the log has applied. If that is not what it held, it starts from there anew. */
  void onApplied() {
    StreamPosition copied = copied();
    if (copied != null && records.stream().anyMatch(each -> each.id().equals(copied.after()))) {
      LogRecord dropped;
      do {
        dropped = records.removeFirst();
        bytes -= dropped.bytes().length;
      } while (!dropped.id().equals(copied.after()));
    } else if (copied == null || !copied.equals(next)) {
      restart();
    }
  }

  void restart() {
    breakOff();
    next = copied();
  }

  void breakOff() {
    records.clear();
    bytes = 0;
    next = null;
    wantedImage = null;
    image = null;
  }

  private boolean isReady(Blob file) {
    return approved.contains(file) && blobs.holds(file);
  }

  private boolean endsWithAPrepare() {
    return !records.isEmpty() && records.getLast().edit() instanceof Edit.Prepare;
  }

  private Stream<Blob> needed() {
    return image == null
        ? records.stream().flatMap(record -> record.needs().stream())
        : image.blobs().stream()
            .filter(blob -> group.ordersWrites() || kindOf(blob) != PartId.Kind.KEYS);
  }

  private @Nullable StreamPosition copied() {
    return tail.staged().log().following().copied();
  }

  private long timeline() {
    return tail.staged().lineage().timeline();
  }

  private static PartId.Kind kindOf(Blob blob) {
    return PartId.parse(blob.name()).orElseThrow().kind();
  }

  private static Part partOf(Blob blob) {
    PartId id = PartId.parse(blob.name()).orElseThrow();
    return new Part(id, blob.lengthBytes(), (int) blob.checksum(), /* inline= */ false);
  }
}
