package tessera.store.write.copy;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
import tessera.store.id.Lineage;
import tessera.store.id.LogPosition;
import tessera.store.id.StreamPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.SourceShare;
import tessera.store.round.RoundMark;
import tessera.store.segment.CatchUpRound;

/** The records or the image that have come from one group of the source, until they are logged. */
final class CopyQueue implements SourceStream {
  private static final Logger LOG = LoggerFactory.getLogger(CopyQueue.class);

  private static final long FULL_BYTES = 32 << 20;
  private static final int FULL_RECORDS = 4096;

  private final LogTail tail;
  private final BlobStore blobs;
  private final SourceShare share;
  private final int stream;
  private final ImageRoom room;
  private final Runnable onNews;
  private final Deque<Copied> records = new ArrayDeque<>();

  /** Those of the records, by this cluster's names. */
  private final Map<Blob, byte[]> inlineParts = new HashMap<>();

  /** The files that a commit set has, so that a record which names them will not wait. */
  private final Set<Blob> approved = new HashSet<>();

  private long bytes;
  private List<Blob> expected = List.of();

  /** It waits for the end of its round. */
  private @Nullable LogRecord prepare;

  /** A round cannot be prepared without it, so the records before it wait too. */
  private @Nullable Copied awaited;

  /** Where the log stood when the queue last looked. */
  private @Nullable StreamPosition applied;

  /** Where the stream goes on, unless it is broken. */
  private @Nullable StreamPosition next;

  private @Nullable ImageOf wantedImage;
  private @Nullable Image image;

  CopyQueue(
      LogTail tail,
      BlobStore blobs,
      SourceShare share,
      int stream,
      ImageRoom room,
      Runnable onNews) {
    this.room = room;
    this.tail = tail;
    this.blobs = blobs;
    this.share = share;
    this.stream = stream;
    this.onNews = onNews;
    restart();
  }

  @Override
  public GroupId source() {
    return share.sources().get(stream);
  }

  @Override
  public Optional<GroupId> lender() {
    return share.lender();
  }

  @Override
  public Want want() {
    if (wantedImage != null) {
      return image == null ? wantedImage : new Nothing();
    }
    return next == null || isFull() ? new Nothing() : new Records(next);
  }

  @Override
  public boolean takesRecords() {
    return next != null;
  }

  @Override
  public void copy(StreamPosition asked, List<LogRecord> arrived) {
    if (!asked.equals(next)) {
      return;
    }
    for (LogRecord record : arrived) {
      if (next == null || !follows(next, record)) {
        break;
      }
      next = new StreamPosition(timeline(), record.id());
      add(record);
    }
    onNews.run();
  }

  /**
   * A timeline's first record follows one that no other cluster knows. Its end is for the owner to
   * tell, once it has recorded that.
   */
  private boolean follows(StreamPosition position, LogRecord record) {
    return (position.timeline() < timeline() || record.previous().equals(position.after()))
        && !isRelease(record.edit());
  }

  private void add(LogRecord record) {
    switch (record.edit()) {
      case Edit.Align _, Edit.Ancestors _, Edit.Copy _, Edit.DecideCopy _ -> breakOff();
      case Edit.Configure _ when source().isPartitioned() -> breakOff();
      case Edit.Prepare _ -> prepare = record;
      case Edit skipped when Translator.skips(share, stream, skipped) -> {}
      default -> {
        boolean appliesPrepared =
            record.edit() instanceof Edit.Publish publish && publish.appliesPrepared();
        records.add(
            Translator.translate(
                share, stream, tail.staged().lineage(), appliesPrepared ? prepare : null, record));
        bytes += records.getLast().bytes();
        records.getLast().inlineParts().forEach((blob, part) -> inlineParts.put(local(blob), part));
        prepare = null;
      }
    }
  }

  @Override
  public void copy(Image arrived) {
    if (wantedImage == null || image != null || isBehindTheLog(arrived)) {
      return;
    }
    if (arrived.blobs().stream()
        .anyMatch(blob -> share.rename(stream, idOf(blob)).origin() > PartId.MOST_ORIGINS)) {
      LOG.error(
          "The source's segments have been joined too often for this layout; re-index it, or restore a backup");
      return;
    }
    image = arrived;
    onNews.run();
  }

  /** It may come from a node that lags. Any other image is of the round that this one chose. */
  private boolean isBehindTheLog(Image arrived) {
    StreamPosition copied = copied();
    return share.group().ordersWrites()
        && stream == 0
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
    return image != null && room.lackingBytes() > 0
        ? List.of()
        : needed().filter(blob -> !blobs.holds(local(blob))).toList();
  }

  @Override
  public long lackingRoomBytes() {
    return room.lackingBytes();
  }

  @Override
  public boolean waitsFor(Blob lacked) {
    List<StreamPosition> committed = tail.committed().log().following().copied();
    return !committed.isEmpty()
        && committed.get(stream).equals(copied())
        && Stream.of(records.peekFirst(), awaited)
            .anyMatch(record -> record != null && record.files().contains(lacked));
  }

  @Override
  public Optional<LogPosition> lackingAfter() {
    return records.stream()
        .filter(record -> !record.files().stream().map(this::local).allMatch(blobs::holds))
        .findFirst()
        .map(record -> new LogPosition(record.id().position().value() - 1));
  }

  @Override
  public List<Blob> expect(List<Blob> offers) {
    expected = offers.stream().filter(this::takes).toList();
    return expected;
  }

  @Override
  public Blob local(Blob ofSource) {
    PartId own = share.rename(stream, idOf(ofSource).asCopied());
    return new Blob(own.name(), ofSource.lengthBytes(), ofSource.checksum());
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

  /** Takes the offers of all streams. */
  void keepApproved(Set<Blob> offers) {
    approved.retainAll(offers);
  }

  /** Whether it asks for nothing, and only an image can help. */
  boolean isBroken() {
    return next == null && wantedImage == null;
  }

  boolean wantsImage() {
    return wantedImage != null;
  }

  boolean isFull() {
    return records.size() >= FULL_RECORDS || bytes >= FULL_BYTES;
  }

  Collection<Copied> records() {
    return records;
  }

  Optional<byte[]> inlinePart(Blob own) {
    return Optional.ofNullable(inlineParts.get(own));
  }

  boolean isReady(Copied record) {
    return record.files().stream().allMatch(this::isReady);
  }

  void noteAwaited(Copied record) {
    awaited = record;
  }

  /** Where the log will stand, once it has all up to this record. */
  StreamPosition positionOf(Copied record) {
    return new StreamPosition(timeline(), record.id());
  }

  /** How far the stream has come, if the log lacks only records that need no copy. */
  Optional<StreamPosition> progress() {
    return Optional.ofNullable(next)
        .filter(own -> records.isEmpty() && prepare == null && !own.equals(applied));
  }

  /** The state in the image that has come, without its parts, once its checkpoint is held. */
  Optional<Manifest> outline() {
    return Optional.ofNullable(image)
        .map(whole -> local(whole.checkpoint()))
        .filter(blobs::holds)
        .map(own -> CheckpointCodec.outlineOf(CheckpointCodec.bodyOf(blobs.locate(own))));
  }

  Stream<Blob> imageFiles() {
    return image == null ? Stream.empty() : needed().map(this::local);
  }

  boolean isImageReady() {
    return image != null && needed().allMatch(this::isReady);
  }

  /** Of an image that is ready. */
  Edit.Adopt adoption() {
    List<Part> files = needed().map(this::local).map(CopyQueue::partOf).toList();
    return new Edit.Adopt(files.getLast(), files.subList(0, files.size() - 1));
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
      Copied dropped;
      do {
        dropped = records.removeFirst();
        bytes -= dropped.bytes();
        dropped.inlineParts().keySet().forEach(blob -> inlineParts.remove(local(blob)));
      } while (!dropped.id().equals(copied.after()));
    } else if (copied == null || wantsImage() || !(copied.equals(next) || copied.equals(applied))) {
      restart();
    }
    applied = copied;
  }

  void restart() {
    breakOff();
    applied = copied();
    next = applied;
  }

  void breakOff() {
    records.clear();
    inlineParts.clear();
    bytes = 0;
    awaited = null;
    prepare = null;
    next = null;
    wantedImage = null;
    image = null;
  }

  private boolean isReady(Blob ofSource) {
    return approved.contains(local(ofSource)) && blobs.holds(local(ofSource));
  }

  private Stream<Blob> needed() {
    return image == null
        ? records.stream().flatMap(record -> record.files().stream())
        : image.blobs().stream().filter(this::takes);
  }

  private boolean takes(Blob blob) {
    return share.takes(stream, idOf(blob).kind());
  }

  private @Nullable StreamPosition copied() {
    List<StreamPosition> all = tail.staged().log().following().copied();
    return all.isEmpty() ? null : all.get(stream);
  }

  private long timeline() {
    return tail.staged().lineage().timeline();
  }

  private static boolean isRelease(Edit edit) {
    Lineage turn =
        switch (edit) {
          case Edit.Turn(Lineage next) -> next;
          case Edit.EndsRound ending ->
              Optional.ofNullable(ending.round().mark()).map(RoundMark::turn).orElse(null);
          default -> null;
        };
    return turn != null && turn.follows();
  }

  private static PartId idOf(Blob blob) {
    return PartId.parse(blob.name()).orElseThrow();
  }

  private static Part partOf(Blob blob) {
    return new Part(idOf(blob), blob.lengthBytes(), (int) blob.checksum(), /* inline= */ false);
  }
}
