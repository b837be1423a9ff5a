package tessera.store;

import java.util.Collection;
import java.util.Optional;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.config.Formats;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.follow.Export;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.StreamPosition;
import tessera.store.identity.CommitLimit;
import tessera.store.identity.CommitMarker;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.log.ReadableLog;
import tessera.store.log.RecordReader;
import tessera.store.manifest.FollowState;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.write.StoreWriter;

/**
 * A store's records: reading them, appending a leader's, syncing and committing. Nothing may be
 * appended or truncated here while a {@link StoreWriter} is open.
 */
public final class StoreLog implements ReadableLog {
  private final StoreContext context;
  private final IdentityFile identity;
  private final CommitMarker commitMarker;
  private final BlobStore blobs;
  private final CurrentLog current;
  private final Recoverer recovery;
  private long merges;

  StoreLog(
      StoreContext context,
      IdentityFile identity,
      CommitMarker commitMarker,
      BlobStore blobs,
      CurrentLog current,
      Recoverer recovery) {
    this.context = context;
    this.identity = identity;
    this.commitMarker = commitMarker;
    this.blobs = blobs;
    this.current = current;
    this.recovery = recovery;
  }

  /** The last record. The store holds every file that its records need. */
  @Override
  public LogId last() {
    return current.log().last();
  }

  /** The log is synced up to here. */
  public LogPosition durable() {
    return current.log().durable();
  }

  /** The last record that was applied and is readable. */
  @Override
  public LogId committed() {
    return current.committed().id();
  }

  /** Every record after this one can be read, with the files that it needs. */
  @Override
  public LogPosition retainedAfter() {
    return current.log().retainedAfter();
  }

  /** The files that the records after a position need, in their order. */
  public Collection<Blob> needsAfter(LogPosition position) {
    return current.log().needsAfter(position);
  }

  /** Whether this log has or had that very record, and so all that came before it. */
  @Override
  public boolean contains(LogId record) {
    return !record.position().isAfter(last().position())
        && epochAt(record.position()).equals(record.epoch());
  }

  /** In a follower: how far the committed state has come in its first stream. Any thread. */
  public Optional<StreamPosition> copied() {
    return current.committed().log().following().copied().stream().findFirst();
  }

  /** The number by which a follower asks for an image of the committed state. */
  public long imageRound() {
    return Images.roundOf(current.committed(), identity.groupId());
  }

  /** What this node can do for a follower that has come so far. */
  public Export export(StreamPosition asked) {
    FollowState own = current.committed().log().following();
    long timeline = own.lineage().timeline();
    if (own.lineage().follows() || asked.timeline() > timeline) {
      return new Export.NotYet();
    }
    boolean isFromTheFence = asked.timeline() == timeline - 1 && asked.after().equals(own.fence());
    LogId after = isFromTheFence ? own.beforeTake() : asked.after();
    if (asked.timeline() < timeline && !isFromTheFence) {
      return new Export.Gone();
    } else if (after.compareTo(committed()) > 0) {
      return new Export.NotYet();
    }
    return contains(after) && !retainedAfter().isAfter(after.position())
        ? new Export.After(after)
        : new Export.Gone();
  }

  /** The epoch of any record up to the last, retained or not. */
  @Override
  public Epoch epochAt(LogPosition position) {
    return current.manifestLog().epochAt(position);
  }

  /**
   * A record after {@link #retainedAfter}. Throws {@link CorruptDataException} if it is damaged.
   */
  @Override
  public LogRecord read(LogPosition position) {
    return context.reportingDamage(() -> current.log().read(position));
  }

  /** The same record in pieces. Damage is for the caller to report. */
  @Override
  public RecordReader reader(LogPosition position) {
    return current.log().reader(position);
  }

  /**
   * Throws {@link DiskFullException} if a quota leaves no room for this record beside that for
   * deletes and merges. Its primary may have logged it before any node knew of the quota.
   */
  public void requireRoomUnderQuota(LogRecord record) {
    if (context.space().hasQuota()
        && (record.edit().unwrapped() instanceof Edit.Commit
            || record.edit() instanceof Edit.Prepare)
        && !current.manifestLog().fits(record.edit())) {
      context.space().refused();
      throw new DiskFullException("the log");
    }
  }

  /**
   * Appends the record that follows the last, without syncing. The blobs that it needs must be
   * held.
   */
  public void append(LogRecord record) {
    append(record, /* isCommitted= */ false);
  }

  /**
   * The same. If the record is committed, the store knows that for as long as it has the record.
   */
  public void append(LogRecord record, boolean isCommitted) {
    current.requireNoWriter();
    recovery.beforeAppend(record);
    current.manifestLog().append(record, isCommitted && barEarlierReleasesIfDue());
  }

  /**
   * Gives whether they are barred. 0.4.0 takes the frame of a record that came committed for a
   * damaged one, and would mend it before it met the newer format.
   */
  private boolean barEarlierReleasesIfDue() {
    Manifest committed = current.committed();
    return committed.isReadable()
        && committed.config().formats().hasLog(Formats.FIFTH_LOG)
        && identity.barEarlierReleases();
  }

  /**
   * Starts, off the loop, the slow part of applying a record that has been appended. It may be
   * committed at any time, but that is quicker once {@code done} has run.
   *
   * @return false if there is no such part, and {@code done} will not run
   */
  public boolean prepare(LogRecord record, Runnable done) {
    return record.edit().unwrapped() instanceof Edit.Merge merge
        && !record.needs().isEmpty()
        && blobs.applyAhead(record.needs().getFirst(), merge.changes(), done);
  }

  /** Durably drops the records after this position, none of which may be committed. */
  public void truncateAfter(LogPosition position) {
    current.requireNoWriter();
    current.manifestLog().truncateAfter(position);
  }

  /**
   * The last record of which a commit can have counted this copy. Any later ones it logged as their
   * leader, past its {@link CommitLimit}.
   */
  public LogId lastCounted() {
    return lastCountedUpTo(last());
  }

  /** The same, if the log ended with this record. */
  public LogId lastCountedUpTo(LogId end) {
    return identity
        .commitLimitIn(end.epoch())
        .filter(limit -> end.position().isAfter(limit) && !committed().position().isAfter(limit))
        .map(limit -> new LogId(end.epoch(), limit))
        .orElse(end);
  }

  /** Syncs, off the loop, at least all that is appended now. Calls that overlap share a sync. */
  public void sync(Runnable done) {
    current.log().sync(done);
  }

  /** Syncs the log before it returns. */
  public void syncNow() {
    current.log().syncNow();
  }

  /** Applies and publishes the records up to here, unless it has. Never fails for lack of room. */
  public void commit(LogPosition position) {
    if (!position.isAfter(committed().position())) {
      return;
    }
    if (!recovery.hasFallback() && position.isAfter(current.log().framedAsCommitted())) {
      commitMarker.note(identity.diskId(), new LogId(epochAt(position), position), durable());
    }
    long mergesBefore = current.manifestLog().merges();
    try {
      current.manifestLog().commit(position);
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
    barEarlierReleasesIfDue();
    merges += current.manifestLog().merges() - mergesBefore;
    current.onCommit();
  }

  /** The last group in the log, committed or not, as given to {@link StoreWriter#logGroup}. */
  public Optional<byte[]> group() {
    for (long at = last().position().value(); at > committed().position().value(); at--) {
      if (read(new LogPosition(at)).edit() instanceof Edit.Group(byte[] group)) {
        return Optional.of(group.clone());
      }
    }
    return current.committed().group().map(edit -> edit.group().clone());
  }

  /** On a leader, the size of the records that it has logged and not committed. */
  public long uncommittedBytes() {
    return current.manifestLog().stagedBytes();
  }

  /** How many it has applied since the store was opened. */
  long merges() {
    return merges;
  }
}
