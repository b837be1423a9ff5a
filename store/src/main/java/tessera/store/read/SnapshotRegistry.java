package tessera.store.read;

import static java.util.stream.Collectors.toSet;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.LAGGING;
import static tessera.index.Refusal.Code.SNAPSHOT_EXPIRED;
import static tessera.index.Refusal.Code.TOO_STALE;
import static tessera.index.Refusal.Code.WRITE_LOST;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;
import tessera.store.config.AncestorCluster;
import tessera.store.file.DataFile;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Lineage;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.SeqJump;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;

/**
 * The committed states from the reclaim point on: all of them, as long as they fit in their share
 * of the heap. The methods of {@link Snapshots} are for any thread and take no lock; the others
 * belong to the loop.
 */
public final class SnapshotRegistry implements Snapshots {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRegistry.class);

  /** A record's place in its log file, and the handles of what was allocated for its parts. */
  private static final long HEAP_BYTES_PER_RECORD = 200;

  private final LongSupplier clusterId;
  private final Supplier<GroupId> group;
  private final LongSupplier nanos;
  private final SegmentCache cache;
  private final ConcurrentNavigableMap<LogPosition, SnapshotState> byPosition =
      new ConcurrentSkipListMap<>();
  private final ConcurrentNavigableMap<Long, SnapshotState> newestBySeq =
      new ConcurrentSkipListMap<>();
  private final EarlyStates early = new EarlyStates();
  private final List<SnapshotState> revokedButRead = new ArrayList<>();
  private final AtomicLong oldestUsed = new AtomicLong(Long.MAX_VALUE);
  private final Set<SnapshotState> readLately = ConcurrentHashMap.newKeySet();
  private final RetainedParts parts = new RetainedParts();
  private final Consumer<SnapshotState> onClose = this::release;
  private final long maxHeapBytes;
  private volatile @Nullable SnapshotState newest;

  private volatile LogPosition closingBefore = LogPosition.START;

  /** A seq up to this one that has no state may have had one that was evicted. */
  private volatile long evictedSeq = -1;

  /**
   * Snapshots before this one have expired. It can be past the seq of the reclaim point, since a
   * primary cannot judge, or name, states from before it was copied.
   */
  private volatile long expiredBeforeSeq;

  public SnapshotRegistry(
      LongSupplier clusterId,
      Supplier<GroupId> group,
      LongSupplier nanos,
      long maxHeapBytes,
      SegmentCache cache) {
    this.cache = cache;
    this.maxHeapBytes = maxHeapBytes;
    this.clusterId = clusterId;
    this.group = group;
    this.nanos = nanos;
  }

  public GroupId group() {
    return group.get();
  }

  /** Makes a manifest the newest snapshot, and revokes those before its reclaim point. */
  public void publish(Manifest manifest) {
    if (!manifest.isReadable()) {
      return;
    }
    SnapshotState state = new SnapshotState(manifest, nanos.getAsLong(), cache);
    byPosition.put(manifest.position(), state);
    newestBySeq.put(manifest.seq(), state);
    parts.add(manifest);
    SnapshotState replaced = newest;
    if (replaced != null) {
      replaced.markUsed(state.publishedNanos());
      if (replaced.manifest().seq() == manifest.seq()) {
        state.inheritDemand(replaced);
      }
    }
    newest = state;
    noteUse(state);
    expiredBeforeSeq = Math.max(expiredBeforeSeq, manifest.reclaimed().seq());
    Map.Entry<LogPosition, SnapshotState> point =
        byPosition.floorEntry(manifest.reclaimed().position());
    if (point != null) {
      expiredBeforeSeq = Math.max(expiredBeforeSeq, point.getValue().manifest().seq());
    }
    revokeBefore(manifest.reclaimed().position());
    if (logHeapBytes() > maxHeapBytes / 2) {
      LOG.warn("Giving up the oldest snapshots: the records since then take too much of the heap");
      long span = byPosition.lastKey().value() - byPosition.firstKey().value();
      revokeBefore(new LogPosition(byPosition.firstKey().value() + span / 8 + 1));
    }
    if (heapBytes() > maxHeapBytes) {
      makeRoom();
    }
  }

  /** Adds one of the {@link EarlyStates}, which was made from the newest committed state. */
  public void publishEarly(Manifest manifest) {
    early.add(new SnapshotState(manifest, nanos.getAsLong(), cache));
  }

  /** The state of {@link #readableSeq}. Any thread. */
  public Optional<Manifest> lastReadable() {
    return Optional.ofNullable(newest).map(early::lastOr).map(SnapshotState::manifest);
  }

  /** As {@link #revokeBefore}, for states that are past a limit which every node applies. */
  public void expireBefore(Manifest kept) {
    expiredBeforeSeq = Math.max(expiredBeforeSeq, kept.seq());
    revokeBefore(kept.position());
  }

  /** Revokes the states before one that is kept. */
  public void revokeBefore(LogPosition position) {
    Map<LogPosition, SnapshotState> older = byPosition.headMap(position);
    for (SnapshotState state : older.values()) {
      newestBySeq.remove(state.manifest().seq(), state);
      revoke(state);
    }
    older.clear();
  }

  public void revokeAll() {
    newest = null;
    revokeBefore(new LogPosition(Long.MAX_VALUE));
    evictedSeq = -1;
    expiredBeforeSeq = 0;
    closingBefore = LogPosition.START;
  }

  private long heapBytes() {
    return parts.olderHeapBytes() + logHeapBytes();
  }

  /** Evicting frees none of this, since the log is kept from the oldest state on. */
  private long logHeapBytes() {
    return HEAP_BYTES_PER_RECORD * (byPosition.lastKey().value() - byPosition.firstKey().value());
  }

  /** Frees an eighth more than it must, since choosing takes a walk over all the states. */
  private void makeRoom() {
    if (evictedSeq < byPosition.firstEntry().getValue().manifest().seq()) {
      LOG.warn(
          "Old snapshots take over {} MiB of the heap; giving up those that were used least lately",
          maxHeapBytes >> 20);
    }
    for (SnapshotState state : EvictionPolicy.order(byPosition, nanos.getAsLong())) {
      if (heapBytes() <= maxHeapBytes - maxHeapBytes / 8) {
        return;
      }
      evict(state);
    }
  }

  private void evict(SnapshotState state) {
    LogPosition position = state.manifest().position();
    long seq = state.manifest().seq();
    evictedSeq = Math.max(evictedSeq, seq);
    SnapshotState before = byPosition.lowerEntry(position).getValue();
    if (before.manifest().seq() == seq) {
      newestBySeq.replace(seq, state, before);
    } else {
      newestBySeq.remove(seq, state);
    }
    byPosition.higherEntry(position).getValue().succeed(state);
    byPosition.remove(position);
    revoke(state);
  }

  private void revoke(SnapshotState state) {
    parts.remove(state.manifest());
    shutOutReaders(state);
    early.removeMadeFrom(state.manifest().position()).forEach(this::shutOutReaders);
  }

  private void shutOutReaders(SnapshotState state) {
    readLately.remove(state);
    if (state.revoke()) {
      LOG.info(
          "Revoking snapshot {} under {} readers: its pin has expired, or this node is dropping it",
          state.manifest().seq(),
          state.readers());
      revokedButRead.add(state);
    }
  }

  /** The parts of the kept states, each once. */
  public List<StoredPart> parts() {
    return parts.all();
  }

  public Optional<StoredPart> part(PartId id) {
    return parts.find(id);
  }

  /** The kept states, oldest first. */
  public Collection<SnapshotState> states() {
    return Collections.unmodifiableCollection(byPosition.values());
  }

  public Optional<Manifest> oldest() {
    return Optional.ofNullable(byPosition.firstEntry()).map(entry -> entry.getValue().manifest());
  }

  /** The snapshot that lies so far from the newest to the oldest. */
  public Optional<Manifest> back(int percent) {
    if (newestBySeq.isEmpty()) {
      return Optional.empty();
    }
    List<SnapshotState> all = List.copyOf(newestBySeq.descendingMap().values());
    return Optional.of(all.get((all.size() - 1) * Math.clamp(percent, 0, 100) / 100).manifest());
  }

  /** The segments and log that only older snapshots need. */
  public long pinnedBytes() {
    Map.Entry<LogPosition, SnapshotState> oldest = byPosition.firstEntry();
    return oldest == null ? 0 : bytesSince(oldest.getValue());
  }

  /** The oldest snapshot, and the others that are being read, unless they are the newest. */
  public List<StorageReport.Pin> pins() {
    Map<Long, StorageReport.Pin> pins = new TreeMap<>();
    SnapshotState older = null;
    for (SnapshotState state : byPosition.values()) {
      if (older != null && (pins.isEmpty() || older.isPinned()) && !passesForNewest(older)) {
        pins.merge(
            older.manifest().seq(),
            new StorageReport.Pin(
                older.manifest().seq(),
                Duration.ofNanos(nanos.getAsLong() - state.publishedNanos()),
                bytesSince(older),
                older.readers()),
            StorageReport.Pin::withReadersOf);
      }
      older = state;
    }
    return List.copyOf(pins.values());
  }

  /** It is not pinned, so its segments may not be read. */
  public Optional<IndexView> newestIndex() {
    return Optional.ofNullable(newest).map(SnapshotState::index);
  }

  /** A record that only moves the reclaim point makes a new state, but replaces nothing. */
  private boolean passesForNewest(SnapshotState older) {
    SnapshotState state = newest;
    return state != null
        && state.manifest().seq() == older.manifest().seq()
        && bytesSince(older) == 0;
  }

  private long bytesSince(SnapshotState older) {
    SnapshotState state = newest;
    return state == null ? 0 : state.manifest().turnoverBytes() - older.manifest().turnoverBytes();
  }

  /** The files that readers of revoked states may still be touching. */
  public List<DataFile> filesOfRevoked() {
    revokedButRead.removeIf(state -> !state.isPinned());
    return revokedButRead.stream().flatMap(state -> state.manifest().files().stream()).toList();
  }

  /** The files of every state that is pinned now. */
  public Set<DataFile> filesBeingRead() {
    return Stream.of(byPosition.values().stream(), early.stream(), revokedButRead.stream())
        .flatMap(states -> states.filter(SnapshotState::isPinned))
        .flatMap(state -> state.manifest().files().stream())
        .collect(toSet());
  }

  @Override
  public Snapshot newest() {
    // A state is revoked only after it has been replaced, so each further turn sees a newer one.
    while (true) {
      SnapshotState state = newest;
      if (state == null) {
        throw LAGGING.because("this node has no snapshot yet");
      }
      if (state.tryPin()) {
        return snapshotOf(state);
      }
    }
  }

  @Override
  public Snapshot at(long seq) {
    if (seq < 0) {
      throw INVALID_REQUEST.because("at: a snapshot's number is never negative");
    }
    while (true) {
      SnapshotState latest = newest;
      if (latest == null || seq > latest.manifest().seq()) {
        SnapshotState ahead = early.at(seq);
        if (ahead != null && ahead.tryPin()) {
          return snapshotOf(ahead);
        }
        throw TOO_STALE.because("this node has not reached snapshot " + seq);
      }
      SnapshotState state = newestBySeq.get(seq);
      if (state == null) {
        throw whyAbsent(seq);
      }
      if (state.tryPin()) {
        return snapshotOf(state);
      }
    }
  }

  @Override
  public void requireUnreclaimed(long seq) {
    SnapshotState latest = newest;
    if (latest != null
        && seq < expiredBeforeSeq
        && !latest.manifest().history().hasPassedOver(seq)) {
      throw SNAPSHOT_EXPIRED.because("snapshot " + seq + " has been reclaimed");
    }
  }

  @Override
  public long newestSeq() {
    SnapshotState state = newest;
    return state == null ? 0 : state.manifest().seq();
  }

  @Override
  public long readableSeq() {
    SnapshotState state = newest;
    return state == null ? 0 : early.lastOr(state).manifest().seq();
  }

  @Override
  public Optional<Token> newestToken() {
    return Optional.ofNullable(newest)
        .map(SnapshotState::manifest)
        .map(last -> last.token(clusterId.getAsLong(), last.seq()));
  }

  /** The id that its tokens carry. Any thread. */
  public long historyId() {
    return historyId(newest);
  }

  private long historyId(@Nullable SnapshotState state) {
    long own = clusterId.getAsLong();
    return state == null ? own : state.manifest().lineage().historyIdOr(own);
  }

  @Override
  public boolean reached(Token token) {
    SnapshotState state = newest;
    long cluster = historyId(state);
    boolean foreign = cluster != 0 && token.clusterId() != cluster;
    if (foreign && state != null && mayYetTakeOverAs(token, state.manifest())) {
      return false;
    }
    if (foreign && ancestors().isEmpty()) {
      throw INVALID_REQUEST.because("token: it comes from another cluster");
    }
    if (state == null) {
      return false;
    }
    Manifest manifest = early.lastOr(state).manifest();
    if (foreign && !manifest.history().inherits(token.clusterId(), token.seq())) {
      throw WRITE_LOST.because(
          "this cluster has not inherited seq " + token.seq() + " of cluster " + token.clusterId());
    }
    if (token.seq() == 0
        && (group.get().isPartitioned() || manifest.history().ownTerms() != null)) {
      // Before its first round or its first copy, a group names the empty state by an epoch of its
      // own.
      return true;
    }
    Epoch epoch =
        group.get().ordersWrites() ? manifest.tokenEpoch() : manifest.history().lastRoundEpoch();
    boolean ahead = token.seq() > manifest.seq();
    if (!foreign && (token.epoch().isAfter(epoch) || (ahead && token.epoch().equals(epoch)))) {
      return false;
    }
    if (token.seq() == 0
        || (!ahead
            && token.epoch().isAfter(Epoch.NONE)
            && manifest.history().epochOf(token.seq()).equals(Optional.of(token.epoch())))) {
      return true;
    }
    throw WRITE_LOST.because("seq " + token.seq() + " of epoch " + token.epoch() + " was given up");
  }

  /** A follower's node may lack the forced promotion after which its own primary issued this. */
  private static boolean mayYetTakeOverAs(Token token, Manifest state) {
    return state.lineage().follows()
        && !state.history().ancestorIds().contains(token.clusterId())
        && SeqJump.isForcedBetween(state.history().lastRoundEpoch(), token.epoch());
  }

  @Override
  public List<AncestorCluster> ancestors() {
    SnapshotState state = newest;
    return state == null ? List.of() : state.manifest().history().ancestors();
  }

  @Override
  public long seqAt(LogPosition position) {
    Map.Entry<LogPosition, SnapshotState> kept = byPosition.floorEntry(position);
    return kept == null ? 0 : kept.getValue().manifest().seq();
  }

  @Override
  public LogPosition positionOf(long seq) {
    Map.Entry<Long, SnapshotState> kept = newestBySeq.floorEntry(seq);
    return kept == null ? LogPosition.START : kept.getValue().manifest().position();
  }

  @Override
  public LogPosition takeOldestUsed() {
    SnapshotState latest = newest;
    if (latest == null) {
      return LogPosition.START;
    }
    LogPosition position = latest.manifest().position();
    LogPosition used =
        early.oldestPinnedOr(position).min(new LogPosition(oldestUsed.getAndSet(position.value())));
    for (SnapshotState state : byPosition.headMap(used).values()) {
      if (state.isPinned()) {
        return state.manifest().position();
      }
    }
    return used;
  }

  @Override
  public List<Long> takeRead() {
    List<SnapshotState> read = List.copyOf(readLately);
    for (SnapshotState state : read) {
      // In this order, so that a reader who comes meanwhile is not forgotten.
      readLately.remove(state);
      if (state.isPinned() && !state.isRevoked()) {
        readLately.add(state);
      }
    }
    return read.stream().map(state -> state.manifest().seq()).distinct().sorted().toList();
  }

  @Override
  public void noteRead(Collection<Long> seqs) {
    long nowNanos = nanos.getAsLong();
    for (Long seq : seqs) {
      SnapshotState state = newestBySeq.get(seq);
      if (state != null) {
        state.markRead(nowNanos);
      }
    }
  }

  @Override
  public LogPosition closingBefore() {
    return closingBefore;
  }

  @Override
  public void setClosingBefore(LogPosition position) {
    closingBefore = position;
  }

  @Override
  public boolean isClosing(long seq) {
    SnapshotState state = newestBySeq.get(seq);
    return state != null
        && !state.equals(newest)
        && closingBefore.isAfter(state.manifest().position());
  }

  private Refusal whyAbsent(long seq) {
    // In this order: a state that was revoked is then sure to be behind one of the two.
    Map.Entry<Long, SnapshotState> oldest = newestBySeq.firstEntry();
    SnapshotState latest = newest;
    if (latest != null && latest.manifest().history().hasPassedOver(seq)) {
      return WRITE_LOST.because("snapshot " + seq + " was given up by a forced recovery");
    }
    requireUnreclaimed(seq);
    // One group may have skipped snapshots that the others have brought to a new cluster.
    // So may a follower those of its source.
    boolean mayBeSkipped =
        group.get().isPartitioned() && ancestors().stream().anyMatch(each -> seq <= each.lastSeq());
    if (latest == null
        || oldest == null
        || seq < oldest.getKey()
        || seq <= evictedSeq
        || mayBeSkipped
        || latest.manifest().history().ownTerms() != null) {
      return TOO_STALE.because("this node does not have snapshot " + seq + "; another may");
    }
    Lineage lineage = latest.manifest().lineage();
    if (lineage.follows() || lineage.timeline() > 0) {
      // A follower that is behind skips snapshots, and all its nodes skip the same ones.
      return SNAPSHOT_EXPIRED.because("this cluster has not kept snapshot " + seq);
    }
    return INVALID_REQUEST.because("at: " + seq + " names no snapshot; use one that a read gave");
  }

  private void noteUse(SnapshotState state) {
    long position = state.manifest().position().value();
    // Most reads are of the newest state, and should not all write to one cache line.
    if (position < oldestUsed.get() && !state.isRevoked()) {
      oldestUsed.accumulateAndGet(position, Math::min);
    }
  }

  /** Of a state that has just been pinned. */
  private Snapshot snapshotOf(SnapshotState state) {
    Snapshot snapshot = new PinnedSnapshot(state, clusterId.getAsLong(), onClose);
    if (!readLately.contains(state)) {
      readLately.add(state);
    }
    return snapshot;
  }

  private void release(SnapshotState state) {
    noteUse(state);
    if (!state.equals(newest)) {
      state.markUsed(nanos.getAsLong());
    }
    state.unpin();
  }
}
