package tessera.store.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import tessera.index.LengthPrefixed;
import tessera.index.updates.PatchSet;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.config.NamedMembers;
import tessera.store.config.PendingLag;
import tessera.store.config.SynonymRules;
import tessera.store.config.VersionFloor;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.id.LogPosition;
import tessera.store.id.SourceOffsets;
import tessera.store.id.StreamPosition;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.SourceShare;
import tessera.store.round.Attempt;
import tessera.store.round.Round;
import tessera.store.round.RoundMark;
import tessera.store.round.SharedState;

/**
 * The encoding of edits. Numbers are variable-length; lists and strings follow their length.
 *
 * <pre>
 * COMMIT  = 1 firstSeq lastSeq servedMillis part... part? (partId positions)...
 *             (partId patches)...
 * MERGE   = 2 partId... part? positions patches
 * RECLAIM = 3 position seq
 * CONFIG  = 4 schema schemaSince nextSchema                            "" for none
 *             synonyms synonymsSince
 *             maxLag pinLease maxPinAge maxPinnedBytes nodesPerDisk keepDeletes    times in ns
 *             wire log segment analysis                                versions
 *             pendingSince pendingMaxLag?                              from format 4; 0 for none
 *             versionFloor floorSince versionUnit:i8                   from format 4
 * EPOCH   = 5 jump:i8
 * EPOCH   = 20 jump:i8 sharedBeforeMillis                              unless that is 0
 * EPOCH   = 27 jump:i8 sharedBeforeMillis lineage                      if it begins to follow
 *  GROUP   = 6 bytes
 * MERGE   = 7 partId... part? rounds:part... positions patches         if it has rounds
 * CONFIG  = 8 as 4                                                     if the log skipped format 2
 * CONFIG  = 16 bytes                                                   from format 6: a {@link Config} in CBOR
 * CONFIG  = 14 keys:part CONFIG                                        if the change had a key
 * ANCESTORS = 10 clusterId:i64...
 * PREPARE = 11 number attempt commit:part part... patchBytes
 * PUBLISH = 12 round appliesPrepared:i8
 * PUBLISH = 21 round appliesPrepared:i8 keys:part                      if it has keys
 * ROUND   = 13 round keys:part? trimmedThrough
 * OFFSETS = 22 (log offset leaderEpoch)...
 * TURN    = 23 lineage
 * COPY    = 24 share (timeline logId)... (edit | ADOPT)...
 * ROUND   = 25 round COPY trimmedThrough                               in a follower
 * ADOPT   = 26 checkpoint:part part...
 * ALIGN   = 15 number seq servedMillis (epoch seqBefore openingSeq)...
 *             (epoch firstSeq)... (clusterId:i64 lastSeq)... CONFIG
 *
 * round     = number attempt firstSeq lastSeq servedMillis partition... has:i8 CONFIG? mark?
 * attempt   = epoch number
 * part      = partId length crc32c:i32 inline:i8
 * partId    = kind:i8 epoch number
 * positions = the gaps between them, ascending
 * patches   = the bytes of a {@link PatchSet}
 * </pre>
 */
public final class EditCodec {
  private static final byte COMMIT = 1;
  private static final byte MERGE = 2;
  private static final byte RECLAIM = 3;
  private static final byte CONFIG = 4;
  private static final byte EPOCH = 5;
  private static final byte GROUP = 6;
  private static final byte MERGE_WITH_ROUNDS = 7;
  private static final byte CONFIG_PAST_SECOND_RELEASE = 8;
  private static final byte ANCESTORS = 10;
  private static final byte PREPARE = 11;
  private static final byte PUBLISH = 12;
  private static final byte ROUND = 13;
  private static final byte CONFIG_WITH_KEY = 14;
  private static final byte ALIGN = 15;
  private static final byte EPOCH_SHARING_KEYS = 20;
  private static final byte PUBLISH_WITH_KEYS = 21;
  private static final byte OFFSETS = 22;
  private static final byte TURN = 23;
  private static final byte COPY = 24;
  private static final byte ROUND_OF_COPY = 25;
  private static final byte ADOPT = 26;
  private static final byte EPOCH_OF_FOLLOWER = 27;
  private static final int HAS_CONFIG = 1;
  private static final int HAS_MARK = 2;
  private static final byte CONFIG_BY_NAME = 16;

  private static final List<VersionFloor.Unit> UNITS = List.of(VersionFloor.Unit.values());

  private EditCodec() {}

  public static void write(DataOutput out, Edit edit) throws IOException {
    switch (edit) {
      case Edit.Commit commit -> writeCommit(out, commit);
      case Edit.Merge merge -> writeMerge(out, merge);
      case Edit.Reclaim(LogPosition position, long seq) -> {
        out.writeByte(RECLAIM);
        out.writeVLong(position.value());
        out.writeVLong(seq);
      }
      case Edit.Configure(Config config, Optional<Part> keys) -> {
        if (keys.isPresent()) {
          out.writeByte(CONFIG_WITH_KEY);
          keys.get().write(out);
        }
        writeConfig(out, config);
      }
      case Edit.Lead(SeqJump jump, long sharedBeforeMillis, Lineage follower)
          when follower != null -> {
        out.writeByte(EPOCH_OF_FOLLOWER);
        jump.write(out);
        out.writeVLong(sharedBeforeMillis);
        follower.write(out);
      }
      case Edit.Lead(SeqJump jump, long sharedBeforeMillis, _) -> {
        out.writeByte(sharedBeforeMillis == 0 ? EPOCH : EPOCH_SHARING_KEYS);
        jump.write(out);
        if (sharedBeforeMillis != 0) {
          out.writeVLong(sharedBeforeMillis);
        }
      }
      case Edit.Ancestors(List<Long> clusterIds) -> {
        out.writeByte(ANCESTORS);
        out.writeVInt(clusterIds.size());
        for (long clusterId : clusterIds) {
          out.writeLong(clusterId);
        }
      }
      case Edit.Group(byte[] group) -> {
        out.writeByte(GROUP);
        out.writeVInt(group.length);
        out.writeBytes(group, group.length);
      }
      case Edit.Offsets(SourceOffsets reached) -> {
        out.writeByte(OFFSETS);
        reached.write(out);
      }
      case Edit.Turn(Lineage next) -> {
        out.writeByte(TURN);
        next.write(out);
      }
      case Edit.Copy copy -> {
        out.writeByte(COPY);
        writeCopy(out, copy);
      }
      case Edit.DecideCopy(Round round, Edit.Copy copy, long trimmedThrough) -> {
        out.writeByte(ROUND_OF_COPY);
        writeRound(out, round);
        writeCopy(out, copy);
        out.writeVLong(trimmedThrough);
      }
      case Edit.Adopt(Part checkpoint, List<Part> files) -> {
        out.writeByte(ADOPT);
        checkpoint.write(out);
        writeParts(out, files);
      }
      case Edit.Align(SharedState state) -> writeAlign(out, state);
      case Edit.Prepare prepare -> writePrepare(out, prepare);
      case Edit.Publish(Round round, boolean appliesPrepared, Optional<Part> keys) -> {
        out.writeByte(keys.isPresent() ? PUBLISH_WITH_KEYS : PUBLISH);
        writeRound(out, round);
        out.writeByte((byte) (appliesPrepared ? 1 : 0));
        if (keys.isPresent()) {
          keys.get().write(out);
        }
      }
      case Edit.Decide(Round round, Optional<Part> keys, long trimmedThrough) -> {
        out.writeByte(ROUND);
        writeRound(out, round);
        writePart(out, keys);
        out.writeVLong(trimmedThrough);
      }
    }
  }

  public static Edit read(DataInput in) throws IOException {
    byte type = in.readByte();
    return switch (type) {
      case COPY -> readCopy(in);
      case ROUND_OF_COPY -> new Edit.DecideCopy(readRound(in), readCopy(in), in.readVLong());
      default -> readOriginal(in, type);
    };
  }

  private static void writeCopy(DataOutput out, Edit.Copy copy) throws IOException {
    copy.share().write(out);
    StreamPosition.writeAll(out, copy.through());
    out.writeVInt(copy.edits().size());
    for (Edit edit : copy.edits()) {
      write(out, edit);
    }
  }

  private static Edit.Copy readCopy(DataInput in) throws IOException {
    SourceShare share = SourceShare.read(in);
    List<StreamPosition> through = StreamPosition.readAll(in);
    List<Edit> edits = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      byte type = in.readByte();
      edits.add(
          type == ADOPT ? new Edit.Adopt(Part.read(in), readParts(in)) : readOriginal(in, type));
    }
    return new Edit.Copy(share, through, edits);
  }

  private static Edit readOriginal(DataInput in, byte type) throws IOException {
    return switch (type) {
      case TURN -> new Edit.Turn(Lineage.read(in));
      case COMMIT -> readCommit(in);
      case MERGE, MERGE_WITH_ROUNDS -> readMerge(in, type == MERGE_WITH_ROUNDS);
      case RECLAIM -> new Edit.Reclaim(new LogPosition(in.readVLong()), in.readVLong());
      case CONFIG, CONFIG_PAST_SECOND_RELEASE, CONFIG_BY_NAME ->
          new Edit.Configure(readConfig(in, type));
      case EPOCH -> new Edit.Lead(SeqJump.read(in));
      case EPOCH_SHARING_KEYS -> new Edit.Lead(SeqJump.read(in), in.readVLong());
      case EPOCH_OF_FOLLOWER -> new Edit.Lead(SeqJump.read(in), in.readVLong(), Lineage.read(in));
      case ANCESTORS -> readAncestors(in);
      case ALIGN -> readAlign(in);
      case OFFSETS -> new Edit.Offsets(SourceOffsets.read(in));
      case CONFIG_WITH_KEY -> {
        Optional<Part> keys = Optional.of(Part.read(in));
        yield new Edit.Configure(readConfig(in, in.readByte()), keys);
      }
      case GROUP -> new Edit.Group(LengthPrefixed.bytes(in));
      case PREPARE ->
          new Edit.Prepare(
              in.readVLong(), readAttempt(in), Part.read(in), readParts(in), in.readVLong());
      case PUBLISH -> new Edit.Publish(readRound(in), in.readByte() != 0);
      case PUBLISH_WITH_KEYS ->
          new Edit.Publish(readRound(in), in.readByte() != 0, Optional.of(Part.read(in)));
      case ROUND -> new Edit.Decide(readRound(in), readPart(in), in.readVLong());
      default -> throw new IOException("unknown record type " + type);
    };
  }

  /** Undoes {@link #toBytes}, for bytes that have been checked. */
  public static Edit fromBytes(byte[] bytes) {
    try {
      return read(new ByteArrayDataInput(bytes));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  public static byte[] toBytes(Edit edit) {
    ByteBuffersDataOutput out = new ByteBuffersDataOutput();
    try {
      write(out, edit);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return out.toArrayCopy();
  }

  private static void writePrepare(DataOutput out, Edit.Prepare prepare) throws IOException {
    out.writeByte(PREPARE);
    out.writeVLong(prepare.round());
    writeAttempt(out, prepare.attempt());
    prepare.commit().write(out);
    writeParts(out, prepare.segments());
    out.writeVLong(prepare.patchBytes());
  }

  public static void writeRound(DataOutput out, Round round) throws IOException {
    out.writeVLong(round.number());
    writeAttempt(out, round.attempt());
    out.writeVLong(round.firstSeq());
    out.writeVLong(round.lastSeq());
    out.writeVLong(round.servedMillis());
    out.writeVInt(round.prepared().size());
    for (int partition : round.prepared()) {
      out.writeVInt(partition);
    }
    Config config = round.config();
    RoundMark mark = round.mark();
    out.writeByte((byte) ((config == null ? 0 : HAS_CONFIG) | (mark == null ? 0 : HAS_MARK)));
    if (config != null) {
      writeConfig(out, config);
    }
    if (mark != null) {
      mark.write(out);
    }
  }

  public static Round readRound(DataInput in) throws IOException {
    long number = in.readVLong();
    Attempt attempt = readAttempt(in);
    long firstSeq = in.readVLong();
    long lastSeq = in.readVLong();
    long servedMillis = in.readVLong();
    List<Integer> prepared = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      prepared.add(in.readVInt());
    }
    byte has = in.readByte();
    Config config = (has & HAS_CONFIG) == 0 ? null : readConfig(in, in.readByte());
    RoundMark mark = (has & HAS_MARK) == 0 ? null : RoundMark.read(in);
    return new Round(
        number,
        attempt,
        firstSeq,
        lastSeq,
        servedMillis,
        List.copyOf(prepared),
        config,
        null,
        mark);
  }

  private static void writeAttempt(DataOutput out, Attempt attempt) throws IOException {
    out.writeVLong(attempt.epoch().value());
    out.writeVLong(attempt.number());
  }

  private static Attempt readAttempt(DataInput in) throws IOException {
    return new Attempt(new Epoch(in.readVLong()), in.readVLong());
  }

  private static void writeAlign(DataOutput out, SharedState state) throws IOException {
    out.writeByte(ALIGN);
    out.writeVLong(state.round());
    out.writeVLong(state.seq());
    out.writeVLong(state.servedMillis());
    HistoryCodec.writeInheritedTerms(out, state.inherited());
    HistoryCodec.writeRoundTerms(out, state.terms());
    HistoryCodec.writeAncestors(out, state.ancestors());
    writeConfig(out, state.config());
  }

  private static Edit readAlign(DataInput in) throws IOException {
    return new Edit.Align(
        new SharedState(
            in.readVLong(),
            in.readVLong(),
            in.readVLong(),
            HistoryCodec.readInheritedTerms(in),
            HistoryCodec.readRoundTerms(in),
            HistoryCodec.readAncestors(in),
            readConfig(in, in.readByte())));
  }

  private static Edit readAncestors(DataInput in) throws IOException {
    List<Long> clusterIds = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      clusterIds.add(in.readLong());
    }
    return new Edit.Ancestors(clusterIds);
  }

  private static void writeCommit(DataOutput out, Edit.Commit commit) throws IOException {
    out.writeByte(COMMIT);
    out.writeVLong(commit.firstSeq());
    out.writeVLong(commit.lastSeq());
    out.writeVLong(commit.servedMillis());
    writeParts(out, commit.segments());
    writePart(out, commit.keys());
    out.writeVInt(commit.removals().size());
    for (Edit.Removal removal : commit.removals()) {
      removal.segment().write(out);
      writePositions(out, removal.positions());
    }
    out.writeVInt(commit.patchings().size());
    for (Edit.Patching patching : commit.patchings()) {
      patching.segment().write(out);
      patching.patches().write(out);
    }
  }

  private static Edit readCommit(DataInput in) throws IOException {
    long firstSeq = in.readVLong();
    long lastSeq = in.readVLong();
    long servedMillis = in.readVLong();
    List<Part> segments = readParts(in);
    Optional<Part> keys = readPart(in);
    List<Edit.Removal> removals = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      removals.add(new Edit.Removal(PartId.read(in), readPositions(in)));
    }
    List<Edit.Patching> patchings = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      patchings.add(new Edit.Patching(PartId.read(in), PatchSet.read(in)));
    }
    return new Edit.Commit(firstSeq, lastSeq, servedMillis, segments, keys, removals, patchings);
  }

  private static void writeMerge(DataOutput out, Edit.Merge merge) throws IOException {
    out.writeByte(merge.rounds().isEmpty() ? MERGE : MERGE_WITH_ROUNDS);
    out.writeVInt(merge.inputs().size());
    for (PartId input : merge.inputs()) {
      input.write(out);
    }
    writePart(out, merge.output());
    if (!merge.rounds().isEmpty()) {
      writeParts(out, merge.rounds());
    }
    writePositions(out, merge.deleted());
    merge.patches().write(out);
  }

  private static Edit readMerge(DataInput in, boolean hasRounds) throws IOException {
    List<PartId> inputs = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      inputs.add(PartId.read(in));
    }
    Optional<Part> output = readPart(in);
    List<Part> rounds = hasRounds ? readParts(in) : List.of();
    return new Edit.Merge(inputs, output, rounds, readPositions(in), PatchSet.read(in));
  }

  private static void writeConfig(DataOutput out, Config config) throws IOException {
    if (config.formats().hasLog(Formats.SIXTH_LOG)) {
      byte[] members = NamedMembers.encode(config);
      out.writeByte(CONFIG_BY_NAME);
      out.writeVInt(members.length);
      out.writeBytes(members, members.length);
    } else {
      writeConfigInOrder(out, config);
    }
  }

  private static void writeConfigInOrder(DataOutput out, Config config) throws IOException {
    Limits limits = config.limits();
    out.writeByte(config.skippedSecondRelease() == null ? CONFIG : CONFIG_PAST_SECOND_RELEASE);
    out.writeString(config.schema());
    out.writeVLong(config.schemaSince());
    out.writeString(Objects.requireNonNullElse(config.nextSchema(), ""));
    out.writeString(config.synonyms().json());
    out.writeVLong(config.synonyms().since());
    out.writeVLong(limits.maxLag().toNanos());
    out.writeVLong(limits.pinLease().toNanos());
    out.writeVLong(limits.maxPinAge().toNanos());
    out.writeVLong(limits.maxPinnedBytes());
    out.writeVInt(limits.nodesPerDisk());
    out.writeVLong(limits.keepDeletes().toNanos());
    Formats formats = config.formats();
    out.writeVInt(formats.wire());
    out.writeVInt(formats.log());
    out.writeVInt(formats.segment());
    out.writeVInt(formats.analysis());
    if (formats.log() > Formats.THIRD_LOG) {
      writePendingLag(out, config.pendingLag());
      out.writeVLong(limits.floor().value());
      out.writeVLong(limits.floor().since());
      out.writeByte((byte) UNITS.indexOf(limits.floor().unit()));
    }
  }

  private static VersionFloor readFloor(DataInput in) throws IOException {
    long value = in.readVLong();
    long since = in.readVLong();
    int unit = Byte.toUnsignedInt(in.readByte());
    if (unit >= UNITS.size()) {
      throw new IOException("unknown unit of versions " + unit);
    }
    return new VersionFloor(value, since, UNITS.get(unit));
  }

  private static void writePendingLag(DataOutput out, @Nullable PendingLag pending)
      throws IOException {
    out.writeVLong(pending == null ? 0 : pending.since());
    if (pending != null) {
      out.writeVLong(pending.maxLag().toNanos());
    }
  }

  private static @Nullable PendingLag readPendingLag(DataInput in) throws IOException {
    long since = in.readVLong();
    return since == 0 ? null : new PendingLag(Duration.ofNanos(in.readVLong()), since);
  }

  private static Config readConfig(DataInput in, byte type) throws IOException {
    return type == CONFIG_BY_NAME
        ? NamedMembers.decodeConfig(LengthPrefixed.bytes(in))
        : readConfigInOrder(in, type != CONFIG);
  }

  private static Config readConfigInOrder(DataInput in, boolean skippedSecondRelease)
      throws IOException {
    String schema = LengthPrefixed.text(in);
    long schemaSince = in.readVLong();
    String nextSchema = LengthPrefixed.text(in);
    Config config =
        new Config(
            schema,
            schemaSince,
            nextSchema.isEmpty() ? null : nextSchema,
            new SynonymRules(LengthPrefixed.text(in), in.readVLong()),
            new Limits(
                Duration.ofNanos(in.readVLong()),
                Duration.ofNanos(in.readVLong()),
                Duration.ofNanos(in.readVLong()),
                in.readVLong(),
                in.readVInt(),
                Duration.ofNanos(in.readVLong())),
            new Formats(in.readVInt(), in.readVInt(), in.readVInt(), in.readVInt()),
            skippedSecondRelease,
            null,
            null);
    return config.formats().log() > Formats.THIRD_LOG
        ? config
            .withPendingLag(readPendingLag(in))
            .withLimits(config.limits().withFloor(readFloor(in)))
        : config;
  }

  private static void writePart(DataOutput out, Optional<Part> part) throws IOException {
    out.writeByte((byte) (part.isPresent() ? 1 : 0));
    if (part.isPresent()) {
      part.get().write(out);
    }
  }

  private static Optional<Part> readPart(DataInput in) throws IOException {
    return in.readByte() == 0 ? Optional.empty() : Optional.of(Part.read(in));
  }

  private static void writeParts(DataOutput out, List<Part> parts) throws IOException {
    out.writeVInt(parts.size());
    for (Part part : parts) {
      part.write(out);
    }
  }

  private static List<Part> readParts(DataInput in) throws IOException {
    List<Part> parts = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      parts.add(Part.read(in));
    }
    return parts;
  }

  /** They must ascend. */
  public static void writePositions(DataOutput out, int[] positions) throws IOException {
    out.writeVInt(positions.length);
    int previous = 0;
    for (int position : positions) {
      out.writeVInt(position - previous);
      previous = position;
    }
  }

  public static int[] readPositions(DataInput in) throws IOException {
    int count = LengthPrefixed.length(in);
    int[] positions = {};
    int position = 0;
    for (int i = 0; i < count; i++) {
      if (i == positions.length) {
        positions = Arrays.copyOf(positions, LengthPrefixed.nextCapacity(i, count));
      }
      position += in.readVInt();
      positions[i] = position;
    }
    return positions;
  }
}
