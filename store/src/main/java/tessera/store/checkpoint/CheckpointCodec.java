package tessera.store.checkpoint;

import static tessera.store.checkpoint.PartPlaces.readPlace;
import static tessera.store.checkpoint.PartPlaces.writePlaced;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.InputStreamDataInput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BackgroundWork;
import tessera.index.io.CorruptDataException;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.store.changes.ChangeHistory;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Formats;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.FileOutput;
import tessera.store.file.HeaderFormat;
import tessera.store.id.LogId;
import tessera.store.id.SourceOffsets;
import tessera.store.keys.KeyLosses;
import tessera.store.keys.KeyRun;
import tessera.store.log.Edit;
import tessera.store.log.EditCodec;
import tessera.store.log.HistoryCodec;
import tessera.store.log.SeqJump;
import tessera.store.manifest.EpochHistory;
import tessera.store.manifest.FollowState;
import tessera.store.manifest.ImageReader;
import tessera.store.manifest.IndexState;
import tessera.store.manifest.LogState;
import tessera.store.manifest.LostParts;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Prepared;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.part.UnopenedPart;
import tessera.store.segment.StoredSegment;

/**
 * A readable manifest as a file. Numbers are variable-length, and lists follow their length.
 *
 * <pre>
 * file    = logId seq turnoverBytes servedMillis RECLAIM CONFIG
 *           deletesKeptFromMillis    only if CONFIG has log format 3 or later
 *           has:i8 GROUP? ancestor...? term...     has: 1 for the GROUP, and 2 for ancestors
 *           (number (epoch firstSeq)... round...)?         has: 4; the rounds that are not trimmed
 *                                                          has: 64; each followed by keys:bytes
 *           (following logId...)?                          has: 1024; with the log's own terms
 *           (PREPARE placed*)?                             has: 8; one placed for each of its parts
 *           keysLostAtMillis?                              has: 16; in log format 5
 *           (atMillis sharedBeforeMillis epoch)...?        has: 32; the same from log format 6
 *           (log offset leaderEpoch)...?                   has: 128
 *           (placed deletes patches)... placed...          segments of both kinds, then runs of keys
 *           (knownAfterSeq share (placed lastSeq)...)? footer    has: 256; runs of changed ids
 * logId   = epoch position
 * term    = logId seqBefore jump:i8
 * ancestor = clusterId:i64 lastSeq
 * placed  = part logFile:string offset                     "" and 0 for a file of its own
 * deletes = the gaps between the deleted positions, ascending
 * patches = {@link PatchSet}s with each live listing's overlay, ended by an empty one;
 *           in log format 1, a single set
 * footer  = stamp(the CRC32C of all before it)
 * </pre>
 *
 * No older state is rebuilt from it, so the order of changes is not kept. An image places no part
 * in a log file, which makes it the same bytes on every node.
 */
public final class CheckpointCodec {
  private static final HeaderFormat FOOTER = footer(Formats.LOG);
  private static final int HAS_GROUP = 1;
  private static final int HAS_ANCESTORS = 2;
  private static final int HAS_ROUNDS = 4;
  private static final int HAS_PREPARED = 8;
  private static final int HAS_LOST_KEYS = 16;
  private static final int HAS_KEY_LOSSES = 32;
  private static final int HAS_KEYS_OF_ROUNDS = 64;
  private static final int HAS_OFFSETS = 128;
  private static final int HAS_CHANGES = 256;
  private static final int HAS_FOLLOWING = 1024;
  private static final long BLOCK_BYTES = 1 << 16;

  /** So much of a segment's patches is on the heap at a time. */
  private static final int PATCH_SET_BYTES = 1 << 20;

  /** Overlays lie all over their journal, and cache misses overlap if they are taken together. */
  private static final int DOCS_COPIED_AT_ONCE = 512;

  /** Finds the parts that a checkpoint names. */
  public interface Locator {
    Extent inOwnFile(Part part);

    Extent inLog(Part part, String logFile, long offset);

    default StoredSegment open(Part part, Extent place, Schema schema) {
      return StoredSegment.open(part, place, null, schema);
    }
  }

  /** Who a checkpoint is for. */
  public enum Use {
    THIS_NODE,
    ANY_NODE
  }

  /** A file's fields up to its {@code GROUP}. */
  public record Head(
      LogId id,
      long seq,
      long turnoverBytes,
      long servedMillis,
      Edit.Reclaim reclaimed,
      Manifest.Settings settings,
      long deletesKeptFromMillis,
      int has,
      Optional<Edit.Group> group) {}

  /** All that comes before a file's first part. */
  private record Outline(
      Head head,
      EpochHistory history,
      CheckpointRounds rounds,
      FollowState following,
      Edit.@Nullable Prepare prepare) {
    Manifest with(
        List<StoredSegment> segments,
        List<KeyRun> keyRuns,
        @Nullable Prepared prepared,
        KeyLosses keyLosses,
        SourceOffsets offsets,
        ChangeHistory changes) {
      return new Manifest(
          new LogState(
              head.id,
              head.seq,
              head.turnoverBytes,
              head.servedMillis,
              head.reclaimed,
              history,
              head.group,
              keyRuns,
              rounds.last(),
              rounds.untrimmed(),
              keyLosses,
              offsets,
              following),
          head.settings,
          new IndexState(
              ofKind(PartId.Kind.SEGMENT, segments),
              ofKind(PartId.Kind.VERSIONS, segments),
              head.deletesKeptFromMillis,
              changes,
              prepared));
    }
  }

  private CheckpointCodec() {}

  /** Fills a new file, without syncing it. */
  public static Extent write(Manifest manifest, Use use, DataFile file, BooleanSupplier cancelled)
      throws IOException {
    FileOutput stream = new FileOutput(file, cancelled);
    DataOutput out = new OutputStreamDataOutput(stream);
    manifest.id().write(out);
    out.writeVLong(manifest.seq());
    out.writeVLong(manifest.turnoverBytes());
    out.writeVLong(manifest.servedMillis());
    EditCodec.write(out, manifest.reclaimed());
    EditCodec.write(out, new Edit.Configure(manifest.config()));
    if (manifest.config().formats().log() > Formats.SECOND_LOG) {
      out.writeVLong(manifest.deletesKeptFromMillis());
    }
    List<AncestorCluster> ancestors = manifest.history().ancestors();
    Prepared prepared = manifest.prepared();
    int lossesKind = kindOfKeyLosses(manifest);
    SourceOffsets offsets = manifest.log().offsets();
    CheckpointRounds rounds = CheckpointRounds.of(manifest.log());
    List<LogId> ownTerms = manifest.history().ownTerms();
    boolean hasRounds = !rounds.equals(CheckpointRounds.NONE);
    boolean keepsChanges = manifest.config().keptChangesBytes() > 0;
    out.writeVInt(
        (manifest.group().isPresent() ? HAS_GROUP : 0)
            | (ancestors.isEmpty() ? 0 : HAS_ANCESTORS)
            | (hasRounds ? HAS_ROUNDS : 0)
            | (rounds.hasKeys() ? HAS_KEYS_OF_ROUNDS : 0)
            | (prepared == null ? 0 : HAS_PREPARED)
            | lossesKind
            | (keepsChanges ? HAS_CHANGES : 0)
            | (ownTerms == null ? 0 : HAS_FOLLOWING)
            | (offsets.all().isEmpty() ? 0 : HAS_OFFSETS));
    if (manifest.group().isPresent()) {
      EditCodec.write(out, manifest.group().get());
    }
    if (!ancestors.isEmpty()) {
      HistoryCodec.writeAncestors(out, ancestors);
    }
    writeHistory(out, manifest.history());
    if (hasRounds) {
      rounds.write(out);
    }
    if (ownTerms != null) {
      manifest.log().following().write(out);
      HistoryCodec.writeOwnTerms(out, ownTerms);
    }
    if (prepared != null) {
      EditCodec.write(out, prepared.edit());
      for (StoredPart part : prepared.parts()) {
        writePlaced(out, part, use);
      }
    }
    writeKeyLosses(out, manifest.log().keyLosses(), lossesKind);
    if (!offsets.all().isEmpty()) {
      offsets.write(out);
    }
    out.writeVInt(manifest.allSegments().size());
    for (StoredSegment segment : manifest.allSegments()) {
      writePlaced(out, segment, use);
      writeDeletes(out, segment.live());
      writePatches(out, segment.live());
    }
    out.writeVInt(manifest.keyRuns().size());
    for (KeyRun run : manifest.keyRuns()) {
      writePlaced(out, run, use);
    }
    if (keepsChanges) {
      PartPlaces.writeChanges(out, manifest.changes(), use);
    }
    stream.write(
        footer(
                Math.max(
                    manifest.history().logFormat(),
                    manifest.config().formats().max(Formats.LEAST_WRITTEN).log()))
            .encode(stream.written().checksum()));
    return stream.written();
  }

  /** All but the footer of a file that was written in full and has not changed since. */
  public static Optional<Extent> verify(DataFile file) {
    if (file.length() <= FOOTER.sizeBytes()) {
      return Optional.empty();
    }
    long bodyBytes = file.length() - FOOTER.sizeBytes();
    return FOOTER
        .decode(file.salvage(bodyBytes, FOOTER.sizeBytes()))
        .map(footer -> new Extent(file, 0, bodyBytes, (int) footer[0]))
        .filter(Extent::isSound);
  }

  /** Opens the manifest in what {@link #verify} gave, and every part that it names. */
  public static Manifest read(MemorySegment body, Locator locator, LostParts lostParts) {
    try {
      return read(new ByteBuffersDataInput(blocksOf(body)), locator, lostParts);
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  /** The same for an image, which places no part in a log. */
  public static Manifest readImage(
      MemorySegment body, Function<Part, Extent> places, LostParts lostParts) {
    return readImage(
        body,
        places,
        (part, place, schema) -> StoredSegment.open(part, place, null, schema),
        lostParts);
  }

  /** See {@link tessera.store.manifest.ImageReader}. */
  public static Manifest readCopied(
      Extent checkpoint,
      Function<Part, Extent> places,
      ImageReader.Opener segments,
      LostParts leftOut) {
    return readImage(bodyOf(checkpoint), places, segments, leftOut);
  }

  /** As {@link #verify}, or throws {@link CorruptDataException}. */
  public static MemorySegment bodyOf(Extent checkpoint) {
    return verify(checkpoint.file())
        .orElseThrow(() -> new CorruptDataException(checkpoint.file().name(), "wrong checksum"))
        .bytes();
  }

  private static Manifest readImage(
      MemorySegment body,
      Function<Part, Extent> places,
      ImageReader.Opener segments,
      LostParts lostParts) {
    Locator locator =
        new Locator() {
          @Override
          public StoredSegment open(Part part, Extent place, Schema schema) {
            return segments.open(part, place, schema);
          }

          @Override
          public Extent inOwnFile(Part part) {
            return places.apply(part);
          }

          @Override
          public Extent inLog(Part part, String logFile, long offset) {
            throw new IllegalArgumentException("an image places no part in a log");
          }
        };
    return read(body, locator, lostParts);
  }

  /** A manifest with the rounds and the configuration of an image, and none of its parts. */
  public static Manifest outlineOf(MemorySegment body) {
    try {
      DataInput in = new ByteBuffersDataInput(blocksOf(body));
      Outline outline = readOutline(in);
      Prepared prepared = outline.prepare == null ? null : new Prepared(outline.prepare, List.of());
      return outline.with(
          List.of(),
          List.of(),
          prepared,
          KeyLosses.NONE,
          SourceOffsets.NONE,
          ChangeHistory.startingAt(outline.head.seq));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  /** The last record of the state in what {@link #verify} gave. */
  public static LogId idIn(MemorySegment body) {
    try {
      return LogId.read(new ByteBuffersDataInput(blocksOf(body)));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  /** Reads only the start of a file, and so cannot tell whether that is damaged. */
  public static Head headOf(InputStream file) throws IOException {
    return readHead(new InputStreamDataInput(file));
  }

  private static HeaderFormat footer(int logFormat) {
    return new HeaderFormat(0x50435354, logFormat, 1); // "TSCP"
  }

  /** A buffer cannot pass 2 GiB, and the patches of a large index can. */
  private static List<ByteBuffer> blocksOf(MemorySegment body) {
    List<ByteBuffer> blocks = new ArrayList<>();
    for (long at = 0; at < body.byteSize(); at += BLOCK_BYTES) {
      MemorySegment block = body.asSlice(at, Math.min(BLOCK_BYTES, body.byteSize() - at));
      blocks.add(block.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN));
    }
    return blocks;
  }

  private static Outline readOutline(DataInput in) throws IOException {
    Head head = readHead(in);
    int has = head.has;
    List<AncestorCluster> ancestors =
        (has & HAS_ANCESTORS) == 0 ? List.of() : HistoryCodec.readAncestors(in);
    List<EpochHistory.Term> terms = readTerms(in);
    CheckpointRounds rounds =
        (has & HAS_ROUNDS) == 0
            ? CheckpointRounds.NONE
            : CheckpointRounds.read(in, (has & HAS_KEYS_OF_ROUNDS) != 0);
    boolean isShared = (has & HAS_FOLLOWING) != 0;
    FollowState following = isShared ? FollowState.read(in) : FollowState.NONE;
    List<LogId> ownTerms = isShared ? HistoryCodec.readOwnTerms(in) : null;
    EpochHistory history = new EpochHistory(terms, ancestors, rounds.terms(), ownTerms);
    if ((has & HAS_PREPARED) == 0) {
      return new Outline(head, history, rounds, following, null);
    }
    if (!(EditCodec.read(in) instanceof Edit.Prepare edit)) {
      throw new IOException("a PREPARE is missing");
    }
    return new Outline(head, history, rounds, following, edit);
  }

  private static Manifest read(DataInput in, Locator locator, LostParts lostParts)
      throws IOException {
    Outline outline = readOutline(in);
    Head head = outline.head;
    Prepared prepared = outline.prepare == null ? null : readPrepared(in, outline.prepare, locator);
    KeyLosses keyLosses = readKeyLosses(in, outline);
    SourceOffsets offsets =
        (head.has & HAS_OFFSETS) == 0 ? SourceOffsets.NONE : SourceOffsets.read(in);
    List<StoredSegment> segments = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      Part part = Part.read(in);
      Optional<Extent> place = readPlace(in, part, locator, lostParts);
      if (place.isPresent()) {
        segments.add(readSegment(in, locator.open(part, place.get(), head.settings.schema())));
      } else {
        skipChanges(in);
      }
    }
    List<KeyRun> keyRuns = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      Part part = Part.read(in);
      readPlace(in, part, locator, lostParts)
          .ifPresent(place -> keyRuns.add(new KeyRun(part, place)));
    }
    ChangeHistory changes =
        (head.has & HAS_CHANGES) == 0
            ? ChangeHistory.startingAt(head.seq)
            : PartPlaces.readChanges(in, locator, lostParts);
    return outline.with(segments, keyRuns, prepared, keyLosses, offsets, changes);
  }

  /** How they are written, as a bit of {@code has}. Before log format 5 they are not. */
  private static int kindOfKeyLosses(Manifest manifest) {
    Formats formats = manifest.config().formats();
    if (manifest.log().keyLosses().all().isEmpty() || !formats.hasLog(Formats.FIFTH_LOG)) {
      return 0;
    }
    return formats.hasLog(Formats.SIXTH_LOG) ? HAS_KEY_LOSSES : HAS_LOST_KEYS;
  }

  private static void writeKeyLosses(DataOutput out, KeyLosses losses, int kind)
      throws IOException {
    if (kind == HAS_LOST_KEYS) {
      out.writeVLong(losses.lastAtMillis().orElseThrow());
    } else if (kind == HAS_KEY_LOSSES) {
      losses.write(out);
    }
  }

  private static KeyLosses readKeyLosses(DataInput in, Outline outline) throws IOException {
    Head head = outline.head;
    if ((head.has & HAS_KEY_LOSSES) != 0) {
      return KeyLosses.read(in);
    } else if ((head.has & HAS_LOST_KEYS) != 0) {
      return KeyLosses.at(in.readVLong());
    }
    return head.settings.config().formats().hasLog(Formats.FIFTH_LOG)
        ? KeyLosses.NONE
        : KeyLosses.at(outline.history.keysLostByMillis(head.servedMillis));
  }

  private static Head readHead(DataInput in) throws IOException {
    LogId id = LogId.read(in);
    long seq = in.readVLong();
    long turnoverBytes = in.readVLong();
    long servedMillis = in.readVLong();
    Edit.Reclaim reclaimed = (Edit.Reclaim) EditCodec.read(in);
    Manifest.Settings settings =
        Manifest.Settings.of(((Edit.Configure) EditCodec.read(in)).config(), null, id.position());
    long deletesKeptFromMillis =
        settings.config().formats().log() > Formats.SECOND_LOG ? in.readVLong() : 0;
    int has = in.readVInt();
    Optional<Edit.Group> group =
        (has & HAS_GROUP) == 0 ? Optional.empty() : Optional.of((Edit.Group) EditCodec.read(in));
    return new Head(
        id,
        seq,
        turnoverBytes,
        servedMillis,
        reclaimed,
        settings,
        deletesKeptFromMillis,
        has,
        group);
  }

  private static Prepared readPrepared(DataInput in, Edit.Prepare edit, Locator locator)
      throws IOException {
    List<StoredPart> parts = new ArrayList<>();
    for (int left = edit.parts().size(); left > 0; left--) {
      Part part = Part.read(in);
      parts.add(new UnopenedPart(part, readPlace(in, part, locator, LostParts.NONE).orElseThrow()));
    }
    return new Prepared(edit, List.copyOf(parts));
  }

  private static List<StoredSegment> ofKind(PartId.Kind kind, List<StoredSegment> segments) {
    return segments.stream().filter(segment -> segment.id().kind() == kind).toList();
  }

  private static void writeHistory(DataOutput out, EpochHistory history) throws IOException {
    out.writeVInt(history.terms().size());
    for (EpochHistory.Term term : history.terms()) {
      term.start().write(out);
      out.writeVLong(term.seqBefore());
      term.jump().write(out);
    }
  }

  private static List<EpochHistory.Term> readTerms(DataInput in) throws IOException {
    List<EpochHistory.Term> terms = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      terms.add(new EpochHistory.Term(LogId.read(in), in.readVLong(), SeqJump.read(in)));
    }
    return List.copyOf(terms);
  }

  private static void writeDeletes(DataOutput out, LiveSegment live) throws IOException {
    BitSet deleted = new BitSet(live.segment().size());
    for (int n = 0; n < live.deleted(); n++) {
      deleted.set(live.deletes().get(n));
    }
    EditCodec.writePositions(out, deleted.stream().toArray());
  }

  private static void writePatches(DataOutput out, LiveSegment live) throws IOException {
    PatchSet.Builder set = new PatchSet.Builder();
    int size = live.patched() > 0 ? live.segment().size() : 0;
    int[] docs = new int[DOCS_COPIED_AT_ONCE];
    int[] entries = new int[DOCS_COPIED_AT_ONCE];
    for (int from = 0; from < size; from += docs.length) {
      BackgroundWork.giveWay();
      int count = live.patches().listPatched(from, Math.min(size, from + docs.length), docs);
      count = live.keepLive(docs, count);
      live.patches().findEntries(docs, count, live.patched(), entries);
      for (int i = 0; i < count; i++) {
        live.patches().copyEntry(docs[i], entries[i], set);
        if (set.sizeBytes() >= PATCH_SET_BYTES) {
          set.build().write(out);
        }
      }
    }
    if (set.sizeBytes() > 0) {
      set.build().write(out);
    }
    PatchSet.EMPTY.write(out);
  }

  private static void skipChanges(DataInput in) throws IOException {
    EditCodec.readPositions(in);
    for (boolean more = true; more; ) {
      more = PatchSet.read(in).hasOverlays();
    }
  }

  private static StoredSegment readSegment(DataInput in, StoredSegment opened) throws IOException {
    Deletes deletes = opened.live().deletes();
    int[] deleted = EditCodec.readPositions(in);
    for (int position : deleted) {
      if (opened.live().isLive(position)) {
        deletes.add(position);
      }
    }
    if (deletes.count() != deleted.length) {
      throw new IOException(opened.id().name() + " has deletes that the checkpoint lacks");
    }
    StoredSegment patched = opened.newest();
    for (boolean more = true; more; ) {
      PatchSet set = PatchSet.read(in);
      patched = patched.patch(set);
      more = set.hasOverlays();
    }
    return patched;
  }
}
