package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.SNAPSHOT_EXPIRED;
import static tessera.index.Refusal.Code.TOO_STALE;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.BackupService;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Heir;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Role;
import tessera.cluster.api.ServerHealth;
import tessera.cluster.api.Service;
import tessera.cluster.group.Coordinator;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.WriteMode;
import tessera.index.schema.Schema;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.text.Synonyms;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.store.StoreStats;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.SourceOffsets;
import tessera.store.id.Token;
import tessera.store.memory.MemoryUse;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.write.WriteOutcome;

/** A node with no cluster and no disk: each commit is one real segment. It counts its pins. */
final class FakeService implements Service {
  final CompletableFuture<Boolean> departure = new CompletableFuture<>();
  volatile long clusterId = CLUSTER_ID;
  volatile Config config = new Config(Schema.listings().toJson(), Limits.DEFAULT);

  static final long CLUSTER_ID = 77;
  private static final Schema SCHEMA = Schema.listings();
  private static final Epoch EPOCH = new Epoch(3);

  final Set<Snapshot> pins = ConcurrentHashMap.newKeySet();
  final List<ReadConsistency> reads = new CopyOnWriteArrayList<>();
  final List<CompletableFuture<Snapshot>> withdrawn = new CopyOnWriteArrayList<>();
  final List<CorruptDataException> damage = new CopyOnWriteArrayList<>();

  volatile ServerHealth serverHealth = ServerHealth.NONE;
  volatile @Nullable String unready;
  volatile @Nullable Partitions partitions;
  volatile @Nullable Heir heir;
  volatile Role role = Role.STANDBY;
  volatile boolean serving = true;
  volatile boolean loading;
  volatile OptionalLong lagMillis = OptionalLong.of(12);
  volatile Function<ReadConsistency, CompletableFuture<Snapshot>> onRead = this::pinWhenReached;
  volatile BiFunction<byte[], String, CompletableFuture<WriteOutcome>> onWrite =
      (ndjson, _) -> completedFuture(commit(ndjson));

  volatile Function<String, CompletableFuture<WriteOutcome>> onSettle =
      _ -> completedFuture(new WriteOutcome.Refused(Refusal.Code.SETTLED, "settled", true));
  volatile @Nullable String changeKey;
  volatile Supplier<Synonyms> synonyms = () -> Synonyms.NONE;

  /** Runs whenever a reader takes a snapshot's index, so that a test can act in mid-read. */
  volatile Runnable onRevocationCheck = () -> {};

  volatile Runnable onIndexUse = () -> {};

  private final Map<String, Listing> listings = new HashMap<>();
  private final List<IndexView> views = new ArrayList<>(List.of(new IndexView(SCHEMA, List.of())));
  private CompletableFuture<Void> nextCommit = new CompletableFuture<>();

  /** Opens the segment of each commit. */
  volatile Function<MemorySegment, Segment> opener =
      bytes -> Segment.open("segment " + views.size(), bytes, SCHEMA);

  private MemorySegment newestBytes = MemorySegment.NULL;
  private volatile long oldestSeq;

  static Token token(long seq) {
    return new Token(CLUSTER_ID, EPOCH, seq);
  }

  WriteOutcome commit(String ndjson) {
    return commit(ndjson.getBytes(UTF_8));
  }

  synchronized WriteOutcome commit(byte[] ndjson) {
    List<String> missing = new ArrayList<>();
    try {
      for (Operation operation : OperationReader.parse(ndjson, SCHEMA)) {
        String id = new String(operation.id(), UTF_8);
        if (!(operation instanceof Operation.Put) && !listings.containsKey(id)) {
          missing.add(id);
        }
        switch (operation) {
          case Operation.Put put -> listings.put(id, put.listing());
          case Operation.Patch patch ->
              listings.computeIfPresent(id, (_, old) -> old.patched(patch));
          case Operation.Delete _ -> listings.remove(id);
          case Operation.Dependent _ -> throw new UnsupportedOperationException("needs a store");
        }
      }
    } catch (Refusal refusal) {
      return new WriteOutcome.Refused(refusal.code(), refusal.detail());
    }
    views.add(new IndexView(SCHEMA, listings.isEmpty() ? List.of() : List.of(buildSegment())));
    CompletableFuture<Void> reached = nextCommit;
    nextCommit = new CompletableFuture<>();
    reached.complete(null);
    return new WriteOutcome.Saved(token(newestSeq()), missing);
  }

  private LiveSegment buildSegment() {
    List<Document> documents = listings.values().stream().map(l -> Document.of(l, SCHEMA)).toList();
    Arena arena = Arena.ofAuto();
    newestBytes =
        arena.allocateFrom(
            ValueLayout.JAVA_BYTE, SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT));
    Segment segment = opener.apply(newestBytes);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }

  /** Flips a bit in every 512 bytes of the newest segment's middle half. */
  synchronized void damageNewest() {
    for (long at = newestBytes.byteSize() / 4; at < newestBytes.byteSize() * 3 / 4; at += 512) {
      flip(at);
    }
  }

  /** Flips a bit near the end: past the stored listings, which have checksums of their own. */
  synchronized void damageNewestIndex() {
    flip(newestBytes.byteSize() - 500);
  }

  private void flip(long at) {
    newestBytes.set(
        ValueLayout.JAVA_BYTE, at, (byte) (newestBytes.get(ValueLayout.JAVA_BYTE, at) ^ 1));
  }

  void reclaimBefore(long seq) {
    oldestSeq = seq;
  }

  /** Revokes the pins that are held now, though their snapshots can still be had. */
  void revokePins() {
    pins.forEach(pin -> ((Pin) pin).revoked = true);
  }

  synchronized long newestSeq() {
    return views.size() - 1L;
  }

  synchronized Snapshot pin(long seq) {
    IndexView view = views.get((int) seq);
    var pin =
        new Pin(token(seq), new IndexView(SCHEMA, view.segments(), synonyms.get(), view.cache()));
    pins.add(pin);
    return pin;
  }

  private synchronized CompletableFuture<Snapshot> pinWhenReached(ReadConsistency terms) {
    if (terms.tokens().stream().anyMatch(token -> token.clusterId() != CLUSTER_ID)) {
      return failedFuture(INVALID_REQUEST.because("token: from another cluster"));
    }
    long needed =
        terms.tokens().stream().mapToLong(Token::seq).reduce(terms.at().orElse(0), Math::max);
    if (needed > newestSeq()) {
      return nextCommit
          .copy()
          .orTimeout(terms.patience().toMillis(), MILLISECONDS)
          .exceptionallyCompose(_ -> failedFuture(TOO_STALE.because("not yet at " + needed)))
          .thenCompose(_ -> pinWhenReached(terms));
    }
    long seq = terms.at().orElse(newestSeq());
    return seq < oldestSeq
        ? failedFuture(SNAPSHOT_EXPIRED.because("snapshot " + seq + " was reclaimed"))
        : completedFuture(pin(seq));
  }

  @Override
  public CompletableFuture<Snapshot> read(ReadConsistency terms) {
    reads.add(terms);
    return onRead.apply(terms);
  }

  @Override
  public void withdraw(CompletableFuture<Snapshot> read) {
    withdrawn.add(read);
  }

  @Override
  public CompletableFuture<WriteOutcome> write(
      byte[] ndjson, String idempotencyKey, WriteMode mode, Caller caller) {
    return ifWaiting(caller, () -> onWrite.apply(ndjson, idempotencyKey));
  }

  private <T> CompletableFuture<T> ifWaiting(Caller caller, Supplier<CompletableFuture<T>> change) {
    var confirmed = new CompletableFuture<Boolean>();
    caller.confirm(() -> confirmed.complete(true), confirmed::completeExceptionally);
    return confirmed.thenCompose(_ -> change.get());
  }

  @Override
  public Optional<Heir> heir() {
    return Optional.ofNullable(heir);
  }

  @Override
  public Optional<Partitions> partitions() {
    return Optional.ofNullable(partitions);
  }

  @Override
  public boolean isLoading() {
    return loading;
  }

  @Override
  public long clusterId() {
    return clusterId;
  }

  @Override
  public long ownClusterId() {
    return clusterId;
  }

  @Override
  public boolean isServing() {
    return serving;
  }

  @Override
  public CompletableFuture<NodeStatus> status() {
    var store = new StoreStats(1042, 1000, 5, 6, 7, 8000, 900, 70_000, false, 400, 12, 3);
    var storage =
        new StorageReport(
            List.of(new StorageReport.Segment("segment-3-1", 5, 2, 700, false, true)),
            List.of(new StorageReport.Pin(1000, Duration.ofSeconds(2), 900, 1)),
            new MemoryUse(9000, 2048, 1024, 512, 256, 128, 3000, 96, 32));
    return completedFuture(
        new NodeStatus(
            "n1",
            new GroupId(0, partitions().map(Partitions::count).orElse(1)),
            role,
            EPOCH,
            serving,
            lagMillis,
            store,
            storage,
            true,
            null,
            List.of()));
  }

  @Override
  public CompletableFuture<String> remove(String name) {
    return completedFuture(name);
  }

  @Override
  public void watch(ServerHealth serverHealth) {
    this.serverHealth = serverHealth;
  }

  @Override
  public Optional<String> unready() {
    return serverHealth.isWarm() ? Optional.ofNullable(unready) : Optional.of("is warming");
  }

  @Override
  public BackupService backups() {
    throw UNAVAILABLE.because("there are no files");
  }

  @Override
  public CompletableFuture<ClusterStatus> cluster() {
    var nodes =
        List.of(
            new ClusterStatus.Entry(
                "n0",
                Role.PRIMARY,
                "127.0.0.1:1",
                true,
                3_000_000,
                null,
                null,
                new Formats.Range(new Formats(1, 1, 1, 1), new Formats(1, 2, 3, 5)),
                false),
            new ClusterStatus.Entry(
                "n1",
                Role.REPLICA,
                "127.0.0.1:2",
                false,
                Long.MAX_VALUE,
                "n0",
                "needs a sound copy of keys-3-9",
                null,
                false));
    return completedFuture(
        new ClusterStatus(
            EPOCH,
            "n0",
            "of reasons",
            new ClusterStatus.Tolerance(2, true),
            List.of("n2"),
            new Formats(1, 2, 3, 4),
            nodes,
            List.of(new ClusterStatus.Missing("n1", Duration.ofSeconds(90))),
            List.of(new Coordinator.Server("c:1", true), new Coordinator.Server("c:2", false)),
            List.of(
                new ClusterStatus.GroupSummary(
                    GroupId.SOLE, EPOCH, "n0", 5L, List.of("n0", "n1")))));
  }

  @Override
  public CompletableFuture<String> handOver(String successor, Caller caller) {
    return ifWaiting(caller, () -> completedFuture(successor == null ? "either" : successor));
  }

  @Override
  public CompletableFuture<WriteOutcome> settle(String key) {
    return onSettle.apply(key);
  }

  @Override
  public CompletableFuture<WriteOutcome> raiseOffsets(SourceOffsets reached) {
    return completedFuture(new WriteOutcome.Raised(reached));
  }

  @Override
  public CompletableFuture<WriteOutcome> reconfigure(
      ConfigChange change, String key, Caller caller) {
    changeKey = key;
    return ifWaiting(caller, () -> apply(change));
  }

  private CompletableFuture<WriteOutcome> apply(ConfigChange change) {
    config = change.applyTo(config, 1042);
    return completedFuture(new WriteOutcome.Saved(new Token(1, EPOCH, 1042), List.of()));
  }

  @Override
  public CompletableFuture<String> forceRecovery(Set<String> mayGiveUp, Caller caller) {
    return ifWaiting(caller, () -> completedFuture("survivor"));
  }

  @Override
  public CompletableFuture<String> foundCluster(
      Set<String> nodes, Set<String> mayGiveUp, Caller caller) {
    return ifWaiting(caller, () -> completedFuture(Collections.min(nodes)));
  }

  @Override
  public CompletableFuture<Boolean> leave() {
    return departure;
  }

  @Override
  public void reportDamage(CorruptDataException found) {
    damage.add(found);
  }

  private final class Pin implements Snapshot {
    private final Token token;
    private final IndexView view;
    private volatile boolean revoked;

    Pin(Token token, IndexView view) {
      this.token = token;
      this.view = view;
    }

    @Override
    public Token token() {
      return token;
    }

    @Override
    public IndexView index() {
      if (!pins.contains(this)) {
        throw new IllegalStateException("read through a closed pin");
      }
      onIndexUse.run();
      return view;
    }

    @Override
    public Config config() {
      return config;
    }

    @Override
    public long deletesKeptFromMillis() {
      return 0;
    }

    @Override
    public List<LiveSegment> versions() {
      return List.of();
    }

    @Override
    public long listingsToIndex() {
      return 4;
    }

    @Override
    public boolean isRevoked() {
      onRevocationCheck.run();
      return revoked || token.seq() < oldestSeq;
    }

    @Override
    public void close() {
      pins.remove(this);
    }
  }
}
