package tessera.cluster.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.data.ACL;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Member;
import tessera.cluster.group.Placements;
import tessera.cluster.net.Address;
import tessera.cluster.net.NamePrefetcher;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/** A node's {@link Coordinator}: it moves the blocking calls off the loop, and their answers on. */
public final class ZooKeeperCoordinator implements Coordinator, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperCoordinator.class);
  private static final Duration SESSION = Timeouts.DEFAULT.registry().session();
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration DELISTING = Duration.ofSeconds(3);
  private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(30);

  /**
   * Longer than a node's own interval, so that maintenance adds no calls while the node is asking.
   */
  private static final Duration MAINTENANCE_AFTER = Timeouts.DEFAULT.registry().maintenanceAfter();

  private interface RecordCall<T> {
    Optional<T> run() throws IOException;
  }

  private final Executor loop;
  private final ClusterRecordStore record;
  private final NodeRegistry registry;
  private final EnsembleMonitor checks;
  private final List<ACL> acl;
  private final List<Address> coordinators;
  private final NamePrefetcher<Address> coordinatorNames = new NamePrefetcher<>(Address::toString);
  private final NamePrefetcher<Member> nodeNames = new NamePrefetcher<>(Member::peer);
  private final ScheduledThreadPoolExecutor registryThread =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("registry").daemon().factory(), (_, _) -> {});

  /**
   * The loop's last requests. Callers share one until it ends, so none queue at a frozen server.
   */
  private CompletableFuture<Optional<List<Member>>> listing =
      CompletableFuture.completedFuture(Optional.empty());

  private final Map<String, CompletableFuture<Optional<Versioned>>> glancingByPath =
      new HashMap<>();

  private long maintenanceDueNanos = System.nanoTime();
  private final Map<String, Long> complaintDueNanos = new HashMap<>();

  public ZooKeeperCoordinator(List<Address> coordinators, CoordinatorTls tls, Executor loop) {
    this(coordinators, tls, loop, SESSION);
  }

  ZooKeeperCoordinator(
      List<Address> coordinators, CoordinatorTls tls, Executor loop, Duration session) {
    this.loop = loop;
    this.acl = tls.acl();
    this.coordinators = coordinators;
    var ensemble = new EnsembleCheck();
    this.record = new ClusterRecordStore(coordinators, tls, ensemble);
    this.checks = new EnsembleMonitor(coordinators, tls, ensemble);
    ClusterRecordStore.warmUp();
    this.registry = new NodeRegistry(coordinators, tls, session, ensemble);
    var _ = registryThread.scheduleWithFixedDelay(this::keepUp, 500, 500, MILLISECONDS);
  }

  @Override
  public void read(long clusterId, GroupId group, Consumer<Optional<Versioned>> done) {
    offload(() -> record.readAt(ClusterRecordStore.pathOf(clusterId, group)), done);
  }

  /** Fresh sessions are each a write to the quorum, so this uses the registry's. */
  @Override
  public void glance(long clusterId, GroupId group, Consumer<Optional<Versioned>> done) {
    glancingByPath.values().removeIf(CompletableFuture::isDone);
    var glancing =
        glancingByPath.computeIfAbsent(
            ClusterRecordStore.pathOf(clusterId, group),
            path -> CompletableFuture.supplyAsync(() -> glance(path), registryThread));
    answerSoon(glancing, done);
  }

  private Optional<Versioned> glance(String path) {
    try {
      return ClusterRecordStore.glance(registry.session(), path);
    } catch (Exception e) {
      report("Could not read the record", e);
      return Optional.empty();
    }
  }

  @Override
  public void compareAndSet(
      Versioned expected, ClusterRecord next, Consumer<Optional<Versioned>> done) {
    offload(() -> record.compareAndSet(expected, next), done);
  }

  @Override
  public void create(ClusterRecord first, Consumer<Boolean> done) {
    offload(
        () -> Optional.of(new Versioned(record.createOne(first), 0)),
        created -> done.accept(created.isPresent()));
  }

  private <T> void offload(RecordCall<T> call, Consumer<Optional<T>> done) {
    Thread.startVirtualThread(
        () -> {
          Optional<T> answer = attempt(call);
          loop.execute(() -> done.accept(answer));
        });
  }

  private <T> Optional<T> attempt(RecordCall<T> call) {
    try {
      return call.run();
    } catch (IOException e) {
      report("Could not read or change the record", e);
    } catch (RuntimeException e) {
      LOG.error("A call to the coordinators failed unexpectedly", e);
    }
    return Optional.empty();
  }

  @Override
  public void place(UnaryOperator<Placements> change, Consumer<Optional<Placements>> done) {
    askSoon(
        "Could not place a node",
        () -> PlacementStore.change(registry.session(), acl, change),
        done);
  }

  @Override
  public void noteCommit(long clusterId, LogId committed, Consumer<Boolean> done) {
    askSoon(
        "Could not note a commit",
        () -> {
          CommitNote.write(registry.session(), acl, clusterId, committed);
          return committed;
        },
        noted -> done.accept(noted.isPresent()));
  }

  @Override
  public void notedCommit(long clusterId, Consumer<Optional<LogId>> done) {
    offload(() -> Optional.of(record.readNotedCommit(clusterId)), done);
  }

  @Override
  public void register(Member self) {
    registryThread.execute(
        () -> {
          registry.register(self);
          refresh();
          showLife();
        });
  }

  @Override
  public void members(Consumer<Optional<List<Member>>> done) {
    if (listing.isDone()) {
      listing = CompletableFuture.supplyAsync(this::refresh, registryThread);
    }
    answerSoon(listing, done);
  }

  @Override
  public void sightings(Set<String> except, Consumer<Optional<List<Sighting>>> done) {
    askSoon("Could not list the known nodes", () -> registry.known().sightings(except), done);
  }

  @Override
  public void forget(String name, Consumer<Boolean> done) {
    askSoon(
        "Could not remove a node",
        () -> {
          registry.known().forget(name);
          return name;
        },
        forgotten -> done.accept(forgotten.isPresent()));
  }

  /**
   * Removes this node, which has stopped, from the known ones. A member of its group stays, since
   * it may hold writes that no other node has. It blocks.
   */
  public void delist(long clusterId) {
    try {
      if (!registryThread
          .submit(() -> forgetSelf(clusterId))
          .get(DELISTING.toMillis(), MILLISECONDS)) {
        LOG.warn("This node stays listed, since its group may still need it");
      }
    } catch (ExecutionException | TimeoutException failure) {
      LOG.warn("This node may stay listed, since the coordinators did not answer", failure);
    } catch (InterruptedException signal) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean forgetSelf(long clusterId) throws Exception {
    Member self = registry.retire().orElse(null);
    if (self == null
        || record
            .readGroup(clusterId, self.group())
            .filter(found -> !found.record().roster().lists(self.name()))
            .isEmpty()) {
      return false;
    }
    if (self.group().isPartitioned()) {
      PlacementStore.change(registry.session(), acl, places -> places.without(self.name()));
    }
    registry.known().forget(self.name());
    return true;
  }

  @Override
  public void servers(Consumer<List<Server>> done) {
    var _ = checks.servers().thenAccept(found -> loop.execute(() -> done.accept(found)));
  }

  /** A call whose time runs out before its turn is skipped, so none pile up at a frozen server. */
  private <T> void askSoon(String failure, Callable<T> call, Consumer<Optional<T>> done) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    Supplier<Optional<T>> attempt =
        () -> {
          try {
            return System.nanoTime() - deadlineNanos < 0
                ? Optional.of(call.call())
                : Optional.empty();
          } catch (Exception e) {
            report(failure, e);
            return Optional.empty();
          }
        };
    answerSoon(CompletableFuture.supplyAsync(attempt, registryThread), done);
  }

  private <T> void answerSoon(CompletableFuture<Optional<T>> request, Consumer<Optional<T>> done) {
    var _ =
        request
            .copy()
            .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), MILLISECONDS)
            .thenAccept(answer -> loop.execute(() -> done.accept(answer)));
  }

  private void keepUp() {
    coordinatorNames.keep(coordinators);
    if (System.nanoTime() - maintenanceDueNanos >= 0) {
      refresh();
    }
    showLife();
  }

  private void showLife() {
    try {
      registry.showLife();
    } catch (Exception e) {
      report("Could not note that this node runs", e);
    }
  }

  private Optional<List<Member>> refresh() {
    try {
      List<Member> members = registry.refresh();
      nodeNames.keep(members);
      maintenanceDueNanos = System.nanoTime() + MAINTENANCE_AFTER.toNanos();
      return Optional.of(members);
    } catch (Exception e) {
      report("Could not register this node or list the others", e);
      maintenanceDueNanos = System.nanoTime();
      return Optional.empty();
    }
  }

  /** Silence passes by itself, and the node says that it waits. A refusal needs an operator. */
  private void report(String what, Exception failure) {
    LOG.debug(what, failure);
    CoordinatorRefusal.of(failure).ifPresent(refusal -> complain(what, refusal));
  }

  private synchronized void complain(String what, CoordinatorRefusal refusal) {
    long now = System.nanoTime();
    if (now - complaintDueNanos.getOrDefault(what, now) >= 0) {
      complaintDueNanos.put(what, now + COMPLAINT_INTERVAL.toNanos());
      LOG.error("{}: {}", what, refusal.getMessage());
    }
  }

  /** Leaves the registry, if the coordinators answer soon; otherwise the entry expires. */
  @Override
  public void close() {
    registryThread.shutdownNow();
    try {
      Thread.startVirtualThread(registry::close).join(PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
