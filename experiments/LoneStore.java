import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import tessera.cluster.api.BackupService;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.IoTotals;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Role;
import tessera.cluster.api.Service;
import tessera.cluster.api.ServerHealth;
import tessera.index.io.CorruptDataException;
import tessera.index.schema.Schema;
import tessera.server.ListenerSettings;
import tessera.server.HttpServer;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Limits;
import tessera.store.Store;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.read.Snapshot;
import tessera.store.read.Snapshots;
import tessera.store.write.Batch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.StoreWriter;

/**
 * One store behind the real HTTP server, with no standby: a record is committed once it is synced.
 * It lets one disk hold a catalogue three times as large as a cluster's. It takes a node's command
 * line, of which it reads {@code --data=} and {@code --http=}, so that it can be the {@code
 * --wrapper} of {@code tessera-bench grow}; see large-catalogue.sh. A write is searchable before it
 * is acknowledged, so a read waits for no token.
 */
public final class LoneStore implements Service {
  private static final Schema SCHEMA = Schema.listings();
  private static final Duration TICK = Duration.ofMillis(20);

  private final Executor parsers =
      Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());

  /** The oldest state that was used in each tick of the last lease. */
  private final Deque<LogPosition> used = new ArrayDeque<>();

  private final String http;
  private final ThreadLoop loop;
  private final Store store;
  private final StoreWriter writer;
  private volatile boolean serving;
  private volatile ServerHealth front = ServerHealth.NONE;

  private LoneStore(String http, FileDisk disk, ThreadLoop loop) {
    this.http = http;
    this.loop = loop;
    store = Store.open(disk, loop, new SecureRandom(), Tuning.DEFAULT, ThreadLoop::halt);
    if (store.clusterId() == 0) {
      store.join(1);
    }
    store.promise(new Epoch(store.promised().value() + 1));
    writer = store.lead(new Config(SCHEMA.toJson(), Limits.DEFAULT), false, this::commit);
    writer.start();
    commit();
    loop.schedule(TICK, this::tend);
  }

  public static void main(String[] args) throws Exception {
    String http = flag(args, "--http=");
    FileDisk disk = FileDisk.open(Path.of(flag(args, "--data=")));
    long memoryBytes = Long.getLong("memory", ThreadLoop.usualIndexMemoryBytes());
    var loop = new ThreadLoop("store", memoryBytes, ThreadLoop::halt);
    LoneStore lone =
        CompletableFuture.supplyAsync(() -> new LoneStore(http, disk, loop), loop::execute).join();
    String[] parts = http.split(":");
    var entrance = ListenerSettings.open(new InetSocketAddress(parts[0], Integer.parseInt(parts[1])));
    HttpServer.start(entrance, lone, () -> new IoTotals(disk.writtenBytes(), 0));
    Thread.currentThread().join();
  }

  private static String flag(String[] args, String name) {
    String found = Arrays.stream(args).filter(arg -> arg.startsWith(name)).findAny().orElseThrow();
    return found.substring(name.length());
  }

  private void commit() {
    store.sync(
        () -> {
          store.commit(store.durable());
          serving = true;
        });
  }

  private void tend() {
    writer.offers().forEach(writer::logMerge);
    used.add(store.snapshots().takeOldestUsed());
    if (used.size() > Limits.DEFAULT.pinLease().dividedBy(TICK)) {
      used.remove();
    }
    writer.reclaim(used.stream().reduce(LogPosition::min).orElseThrow());
    loop.schedule(TICK, this::tend);
  }

  @Override
  public CompletableFuture<Snapshot> read(ReadConsistency terms) {
    Snapshots snapshots = store.snapshots();
    return completedFuture(
        terms.at().isPresent() ? snapshots.at(terms.at().getAsLong()) : snapshots.newest());
  }

  @Override
  public CompletableFuture<WriteOutcome> write(byte[] ndjson, String key, Caller caller) {
    var outcome = new CompletableFuture<WriteOutcome>();
    return CompletableFuture.supplyAsync(() -> Batch.parse(ndjson, key, SCHEMA), parsers)
        .thenAcceptAsync(batch -> writer.submit(batch, outcome::complete), loop::execute)
        .thenCompose(_ -> outcome);
  }

  @Override
  public long clusterId() {
    return store.clusterId();
  }

  @Override
  public boolean isServing() {
    return serving;
  }

  @Override
  public boolean isLoading() {
    return store.isLoading();
  }

  @Override
  public CompletableFuture<NodeStatus> status() {
    return CompletableFuture.supplyAsync(
        () ->
            new NodeStatus(
                "lone",
                Role.PRIMARY,
                store.promised(),
                serving,
                OptionalLong.of(0),
                store.stats(),
                store.inventory(), true),
        loop::execute);
  }

  @Override
  public CompletableFuture<ClusterStatus> cluster() {
    var self = new ClusterStatus.Entry("lone", Role.PRIMARY, http, serving, 0, null, null, null, false);
    return completedFuture(
        new ClusterStatus(new Epoch(1), "lone", "it is alone", List.of(), null, List.of(self), List.of(), List.of()));
  }

  @Override
  public void reportDamage(CorruptDataException damage) {
    ThreadLoop.halt(damage);
  }

  @Override
  public CompletableFuture<WriteOutcome> settle(String key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<WriteOutcome> reconfigure(ConfigChange change, String key, Caller caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<String> remove(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void watch(ServerHealth front) {
    this.front = front;
  }

  @Override
  public Optional<String> unready() {
    return front.isWarm() ? Optional.empty() : Optional.of("is warming");
  }

  @Override
  public BackupService backups() {
    return null;
  }

  @Override
  public CompletableFuture<String> handOver(String successor, Caller caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<String> forceRecovery() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Boolean> leave() {
    return completedFuture(true);
  }
}
