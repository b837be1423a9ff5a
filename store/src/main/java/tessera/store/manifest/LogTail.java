package tessera.store.manifest;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.updates.PatchSet;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.SizeLimits;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.identity.CommitLimit;
import tessera.store.log.Edit;
import tessera.store.log.EditCodec;
import tessera.store.log.LogRecord;
import tessera.store.log.RecordTooLargeException;
import tessera.store.log.SeqJump;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.round.Attempt;
import tessera.store.round.Round;
import tessera.store.round.RoundKeys;

/** The end of the log at which one epoch's primary writes. Each record is staged as it is added. */
public final class LogTail {
  private static final long MAX_UNCOMMITTED_RECORDS = 256;

  /** What a commit's parts take however little they hold, until they are merged. */
  private static final long PARTS_OVERHEAD_BYTES = 1 << 10;

  /** Each refusal starts it anew, so a batch that can never fit causes no endless rewriting. */
  private static final Duration TIDY_AFTER_REFUSAL = Duration.ofSeconds(10);

  private final StoreContext context;
  private final ManifestLog manifestLog;
  private final Epoch epoch;
  private final CommitLimit limit;
  private final Runnable onAppend;
  private final PartNamer namer;

  /** The last of the records that opened the epoch. */
  private LogPosition opening = LogPosition.START;

  private long tidyUntilNanos;
  private long flushedBytes;
  private long changedListings;
  private boolean announcing;
  private boolean closed;

  private LogTail(
      StoreContext context,
      ManifestLog manifestLog,
      Epoch epoch,
      CommitLimit limit,
      Runnable onAppend) {
    this.limit = limit;
    this.context = context;
    this.manifestLog = manifestLog;
    this.epoch = epoch;
    this.onAppend = onAppend;
    this.namer = new PartNamer(epoch, context.random());
    this.tidyUntilNanos = context.jobs().nanos();
  }

  /**
   * Opens an epoch, and gives the log its configuration and these ancestors if nobody has. If it
   * throws it has changed nothing.
   *
   * @param recorded the follower that the coordinators know this cluster to be, or to have been
   */
  public static LogTail open(
      StoreContext context,
      ManifestLog manifestLog,
      Epoch epoch,
      CommitLimit limit,
      Config initial,
      List<Long> ancestors,
      SeqJump ifOwner,
      @Nullable Lineage recorded,
      Runnable onAppend) {
    if (!epoch.isAfter(manifestLog.log().last().epoch())) {
      throw new IllegalStateException("epoch " + epoch + " has been led before");
    }
    LogPosition before = manifestLog.log().last().position();
    LogTail tail = new LogTail(context, manifestLog, epoch, limit, onAppend);
    try {
      manifestLog.stage();
      boolean beginsToFollow = recorded != null && isBefore(manifestLog.staged(), recorded);
      SeqJump jump = beginsToFollow && ifOwner != SeqJump.NONE ? SeqJump.BY_ROUND : ifOwner;
      long sharedBeforeMillis =
          jump == SeqJump.NONE
              ? 0
              : SharedKeys.beforeMillis(manifestLog.committed(), manifestLog.log(), epoch);
      // Before the configuration, so that no snapshot of a new follower passes for an owner's.
      tail.write(
          new Edit.Lead(jump, sharedBeforeMillis, beginsToFollow ? recorded : null), List.of());
      if (!manifestLog.staged().isReadable()) {
        tail.write(new Edit.Configure(initial.raisedTo(Formats.LEAST_WRITTEN)), List.of());
      }
      Config config = manifestLog.staged().config();
      if (!config.raisedTo(Formats.LEAST_WRITTEN).equals(config)) {
        // No node that lacks these formats is heeded, so there is none to wait for.
        tail.write(new Edit.Configure(config.raisedTo(Formats.LEAST_WRITTEN)), List.of());
      }
      List<Long> logged = manifestLog.staged().history().ancestorIds();
      if (!logged.containsAll(ancestors)) {
        List<Long> all = Stream.concat(logged.stream(), ancestors.stream()).distinct().toList();
        tail.write(new Edit.Ancestors(all), List.of());
      }
      tail.opening = manifestLog.log().last().position();
      return tail;
    } catch (DiskFullException | CorruptDataException failure) {
      manifestLog.unstage();
      manifestLog.truncateAfter(before);
      throw failure;
    }
  }

  /** The log is new, or a forced recovery has taken from it the release of a fence. */
  private static boolean isBefore(Manifest state, Lineage recorded) {
    return state.lineage().timeline() < recorded.timeline()
        || (state.lineage().equals(Lineage.FIRST) && state.seq() == 0);
  }

  /** That of the record which it would append now. */
  public LogId nextId() {
    return new LogId(epoch, manifestLog.log().last().position().next());
  }

  /** Any thread. */
  public Manifest committed() {
    return manifestLog.committed();
  }

  /** The state after the last record. */
  public Manifest staged() {
    return manifestLog.staged();
  }

  /**
   * Whether a part lies in a file that the log has left, all of which it keeps on the disk. One
   * that came here with an image has a file of its own, but still lies so on the other nodes.
   */
  public boolean isStranded(StoredPart part) {
    return part.part().inline() && !manifestLog.log().isWritingTo(part.extent().file());
  }

  /** Whether a commit is to say which ids it changes. A short disk needs the room more. */
  public boolean notesChangedIds() {
    return staged().config().keptChangesBytes() > 0 && !wantsRoom();
  }

  public PartId newPartId(PartId.Kind kind) {
    return namer.next(kind, staged());
  }

  /**
   * Appends an edit with the bytes of its inline parts, or throws {@link DiskFullException} or
   * {@link RecordTooLargeException}.
   */
  public void append(Edit edit, List<byte[]> parts) {
    if (edit instanceof Edit.Commit commit) {
      requireRoom(hasRoomFor(commit));
    } else if (edit instanceof Edit.Decide && edit.carriesData()) {
      requireRoom(hasRoomForKeys(edit));
    } else if (edit instanceof Edit.Copy copy) {
      requireRoom(hasRoomFor(copy));
    }
    appendIntoMargin(edit, parts);
  }

  /**
   * Ends a round in a partition, or throws {@link DiskFullException}. Its keys are left out if they
   * do not fit: they are a spare copy, and all writes would wait for them.
   */
  public void publish(Round round, boolean appliesPrepared) {
    RoundKeys keys = round.keys();
    Round bare = round.withKeys(null);
    if (keys != null) {
      Part run = Part.inline(newPartId(PartId.Kind.KEYS), keys.run());
      var keyed = new Edit.Publish(bare, appliesPrepared, Optional.of(run));
      if (hasRoomForKeys(keyed)) {
        append(keyed, List.of(keys.run()));
        return;
      }
    }
    append(new Edit.Publish(bare, appliesPrepared), List.of());
  }

  private boolean hasRoomForKeys(Edit edit) {
    return !context.space().isDownToHeadroom() && manifestLog.fits(edit);
  }

  /** Appends a commit as a {@code PREPARE} for the next round. Throws as {@link #append} does. */
  public void prepare(Attempt attempt, Edit.Commit commit, List<byte[]> parts) {
    requireRoom(hasRoomFor(commit));
    appendPrepare(attempt, commit, parts);
    countFlushed(commit);
  }

  /** The same for a follower's copies. */
  public void prepare(Attempt attempt, Edit.Copy copy, List<byte[]> parts) {
    requireRoom(hasRoomFor(copy));
    appendPrepare(attempt, copy, parts);
  }

  /** A merge may be what makes room. */
  private boolean hasRoomFor(Edit.Copy copy) {
    return !copy.carriesData() || copy.unwrapped() instanceof Edit.Merge || manifestLog.fits(copy);
  }

  private void appendPrepare(Attempt attempt, Edit held, List<byte[]> parts) {
    byte[] encoded = EditCodec.toBytes(held);
    appendIntoMargin(
        new Edit.Prepare(
            staged().round() + 1,
            attempt,
            Part.inline(newPartId(PartId.Kind.PREPARED), encoded),
            held instanceof Edit.Commit commit ? commit.segments() : held.parts(),
            held.patchBytes()),
        Stream.concat(parts.stream(), Stream.of(encoded)).toList());
  }

  /** Whether writes wait for room. A large batch may, on a disk that is far from short. */
  public boolean wantsRoom() {
    return context.space().takesOnlyDeletes() || context.jobs().nanos() - tidyUntilNanos < 0;
  }

  private void requireRoom(boolean hasRoom) {
    if (!hasRoom) {
      tidyUntilNanos = context.jobs().nanos() + TIDY_AFTER_REFUSAL.toNanos();
      context.space().refused();
      throw new DiskFullException("the log");
    }
  }

  private void countFlushed(Edit.Commit commit) {
    flushedBytes +=
        commit.segments().stream()
            .filter(part -> part.id().kind().isSegment())
            .mapToLong(Part::lengthBytes)
            .sum();
    changedListings +=
        commit.removals().stream()
            .filter(removal -> removal.segment().kind() == PartId.Kind.SEGMENT)
            .mapToLong(removal -> removal.positions().length)
            .sum();
    commit.patchings().stream()
        .map(Edit.Patching::patches)
        .filter(PatchSet::hasOverlays)
        .forEach(patches -> patches.forEachDoc(_ -> changedListings++));
  }

  /** The same, whatever room is left. The caller bounds what it takes. */
  public void appendIntoMargin(Edit edit, List<byte[]> parts) {
    write(edit, parts);
    if (edit instanceof Edit.Commit commit) {
      countFlushed(commit);
    }
    if (!announcing) {
      announcing = true;
      context.jobs().later(this::announce);
    }
  }

  /** The size of all the segments that this epoch's commits have brought. */
  public long flushedBytes() {
    return flushedBytes;
  }

  /** How many listings those commits have replaced, patched or deleted. */
  public long changedListings() {
    return changedListings;
  }

  /** False once a record could not be read back. Nothing may then be built on the staged state. */
  public boolean isSound() {
    return staged().id().equals(manifestLog.log().last());
  }

  public CommitLimit commitLimit() {
    return limit;
  }

  /** The records that are under way may have been logged before any node knew of a quota. */
  public void limitCommitsIfShort() {
    LogPosition last = manifestLog.log().last().position();
    if (context.space().takesOnlyDeletes() && last.isAfter(opening) && !isCommitted()) {
      limitCommitsUntil(last);
    }
  }

  /** Earlier leaders may have committed any record before the opening. */
  private void limitCommitsUntil(LogPosition last) {
    limit.impose(committed().position().max(opening), last);
  }

  public boolean isCommitted() {
    return committed().id().equals(staged().id());
  }

  /** Whether the standbys are so far behind that no more batches should be logged. */
  public boolean isFull() {
    long records = staged().position().value() - committed().position().value();
    return records >= MAX_UNCOMMITTED_RECORDS
        || manifestLog.stagedBytes() >= SizeLimits.UNCOMMITTED_BYTES;
  }

  /** Rolls back what was staged. The records stay in the log, for the next epoch to judge. */
  public void close() {
    closed = true;
    manifestLog.unstage();
  }

  /**
   * It is judged before it is written, since a write that fails keeps the blocks that it got, and a
   * record that no standby can take stops all after it.
   */
  private boolean hasRoomFor(Edit.Commit commit) {
    return !(context.space().isDownToHeadroom() && takesRoom(commit))
        && manifestLog.fits(commit)
        && manifestLog.leavesRoomToFreeALogFile(commit);
  }

  private static long bytesOf(List<byte[]> parts) {
    return parts.stream().mapToLong(part -> part.length).sum();
  }

  /**
   * Whether it leaves more on the disk, in listings, versions and keys, than merges can then free,
   * or moves most of that to its rows. Deletes of listings that are not there, or whose values only
   * move to their rows, could otherwise use up the room that any merge needs.
   */
  private boolean takesRoom(Edit.Commit commit) {
    long freedBytes = 0;
    for (Edit.Removal removal : commit.removals()) {
      freedBytes +=
          staged()
              .segment(removal.segment())
              .map(
                  from ->
                      from.part().lengthBytes()
                          * removal.positions().length
                          / from.live().segment().size())
              .orElse(0L);
    }
    long takenBytes = commit.parts().stream().mapToLong(Part::lengthBytes).sum();
    long rowBytes =
        commit.segments().stream()
            .filter(part -> part.id().kind() == PartId.Kind.VERSIONS)
            .mapToLong(part -> part.lengthBytes() - PARTS_OVERHEAD_BYTES / 2)
            .sum();
    return takenBytes > (freedBytes == 0 ? 0 : freedBytes + PARTS_OVERHEAD_BYTES)
        || (rowBytes > freedBytes / 2
            && context.space().lackingBytes() > context.space().marginBytes());
  }

  /**
   * A later record could not say which of two parts it means. A follower's copies are its source's.
   */
  private void requireNewNames(Edit edit) {
    if (edit.parts().isEmpty() || staged().lineage().follows()) {
      return;
    }
    List<PartId> names = edit.parts().stream().map(Part::id).toList();
    for (StoredPart held : staged().withoutPrepared().parts()) {
      if (names.contains(held.id())) {
        throw new IllegalStateException("the manifest already has " + held.id().name());
      }
    }
  }

  private void write(Edit edit, List<byte[]> parts) {
    requireNewNames(edit);
    // The parts are measured first, so that those which cannot fit are not copied.
    RecordTooLargeException.check(bytesOf(parts));
    LogRecord record =
        LogRecord.of(manifestLog.log().last(), epoch, committed().position(), edit, parts);
    RecordTooLargeException.check(record.bytes().length);
    if (record.carriesData()
        && context.space().mayPassUnmetQuota(manifestLog.stagedBytes() + record.bytes().length)) {
      limitCommitsUntil(record.id().position());
    }
    manifestLog.append(record, /* isCommitted= */ false);
    try {
      manifestLog.stage();
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
  }

  private void announce() {
    announcing = false;
    if (!closed) {
      onAppend.run();
    }
  }
}
