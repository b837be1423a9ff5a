package tessera.store;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.index.segment.CorruptDataException;
import tessera.store.env.Disk;
import tessera.store.env.Loop;
import tessera.store.log.Epoch;
import tessera.store.log.LogId;
import tessera.store.log.LogRecord;
import tessera.store.log.Position;
import tessera.store.read.Snapshots;
import tessera.store.write.Writer;

/**
 * One node's log, and the index that its committed records add up to. It belongs to the loop, but
 * for {@link #snapshots()}, and never calls back before the call that caused it has returned.
 *
 * <p>A method that writes may throw {@link DiskFullException}, and has then changed nothing. Any
 * other I/O failure ends the process.
 */
public final class Store implements AutoCloseable {
  /**
   * Recovers what the disk holds, and applies the records that it knows to be committed. If it
   * finds that it has lost records, it does as {@link #reset} does.
   *
   * @param onDamage told when a checksum fails in the background, or in a call on the loop
   */
  public static Store open(
      Disk disk,
      Loop loop,
      RandomGenerator random,
      Tuning tuning,
      Consumer<CorruptDataException> onDamage) {
    throw new UnsupportedOperationException();
  }

  /** The cluster that this disk belongs to, or 0 before {@link #join}. */
  public long clusterId() {
    throw new UnsupportedOperationException();
  }

  /** Durably binds the disk to a cluster, before its first record. */
  public void join(long clusterId) {
    throw new UnsupportedOperationException();
  }

  /** A random id that lasts until the store knowingly loses records. */
  public long diskId() {
    throw new UnsupportedOperationException();
  }

  /** The newest epoch that was promised. */
  public Epoch promised() {
    throw new UnsupportedOperationException();
  }

  /** Durably stores a newer epoch before it returns, even on a full disk. */
  public void promise(Epoch epoch) {
    throw new UnsupportedOperationException();
  }

  /** The last record. The store holds every file that its records need. */
  public LogId last() {
    throw new UnsupportedOperationException();
  }

  /** The log is synced up to here. */
  public Position durable() {
    throw new UnsupportedOperationException();
  }

  /** The last record that was applied and is readable. */
  public LogId committed() {
    throw new UnsupportedOperationException();
  }

  /** Every record after this one can be read, with the files that it needs. */
  public Position retainedAfter() {
    throw new UnsupportedOperationException();
  }

  /** The epoch of any record up to the last, retained or not. */
  public Epoch epochAt(Position position) {
    throw new UnsupportedOperationException();
  }

  /**
   * A record after {@link #retainedAfter}. Throws {@link CorruptDataException} if it is damaged.
   */
  public LogRecord read(Position position) {
    throw new UnsupportedOperationException();
  }

  /**
   * Appends the record that follows the last, without syncing. The blob that it needs must be held.
   */
  public void append(LogRecord record) {
    throw new UnsupportedOperationException();
  }

  /** Durably drops the records after this position, none of which may be committed. */
  public void truncateAfter(Position position) {
    throw new UnsupportedOperationException();
  }

  /** Syncs, off the loop, at least all that is appended now. Calls that overlap share a sync. */
  public void sync(Runnable done) {
    throw new UnsupportedOperationException();
  }

  /** Syncs the log before it returns. */
  public void syncNow() {
    throw new UnsupportedOperationException();
  }

  /** Applies and publishes the records up to here, unless it has. Never fails for lack of room. */
  public void commit(Position position) {
    throw new UnsupportedOperationException();
  }

  /** The committed configuration, once there is one. */
  public Optional<Config> config() {
    throw new UnsupportedOperationException();
  }

  /** The last committed group, as given to {@link Writer#logGroup}. */
  public Optional<byte[]> group() {
    throw new UnsupportedOperationException();
  }

  /**
   * Begins to write in the promised epoch: appends {@code EPOCH}, and {@code CONFIG} if the log has
   * none. Until the writer is closed, nothing else may append or truncate.
   *
   * @param forced whether committed writes may have been given up, so that seq must jump
   * @param onAppend runs after the writer has appended any further records
   */
  public Writer lead(Config initial, boolean forced, Runnable onAppend) {
    throw new UnsupportedOperationException();
  }

  public Snapshots snapshots() {
    throw new UnsupportedOperationException();
  }

  public Blobs blobs() {
    throw new UnsupportedOperationException();
  }

  /**
   * The blobs of the newest state that have a file of their own: worth copying before taking an
   * image.
   */
  public List<Blob> largeBlobs() {
    throw new UnsupportedOperationException();
  }

  /**
   * Makes an image of the newest committed state, off the loop. Its blobs stay until it is
   * reclaimed.
   */
  public void image(Consumer<Optional<Image>> done) {
    throw new UnsupportedOperationException();
  }

  /**
   * Durably replaces log and state with an image, whose blobs must all be held and which is after
   * {@link #committed}. Revokes older snapshots and renews the disk id.
   */
  public void install(Image image) {
    throw new UnsupportedOperationException();
  }

  /**
   * Gives up the log and every snapshot, after damage, and renews the disk id. Keeps the cluster
   * id, the promise, and as blobs the files that prove to be sound. No writer may be open.
   */
  public void reset() {
    throw new UnsupportedOperationException();
  }

  public StoreStats stats() {
    throw new UnsupportedOperationException();
  }

  /** Releases files and memory without writing anything, as the end of the process would. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
