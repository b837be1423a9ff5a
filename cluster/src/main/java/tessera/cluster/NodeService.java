package tessera.cluster;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.admin.AdminRequests;
import tessera.cluster.admin.GracefulShutdown;
import tessera.cluster.api.BackupService;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Heir;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.Promoted;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.ServerHealth;
import tessera.cluster.api.Service;
import tessera.cluster.follow.ClusterLink;
import tessera.cluster.gather.Gatherer;
import tessera.cluster.group.Source;
import tessera.cluster.read.SnapshotSelector;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.cluster.write.WriteForwarder;
import tessera.index.io.CorruptDataException;
import tessera.index.listing.WriteMode;
import tessera.store.Store;
import tessera.store.config.ConfigChange;
import tessera.store.id.SourceOffsets;
import tessera.store.read.Snapshot;
import tessera.store.read.Snapshots;
import tessera.store.write.WriteOutcome;

/** Carries clients' calls from their threads to the parts of a node. */
record NodeService(
    NodeContext context,
    Supplier<RoleState> roleState,
    SnapshotSelector reads,
    Gatherer gatherer,
    WriteForwarder writes,
    AdminRequests admin,
    ClusterLink link,
    BackupService backups,
    Consumer<CorruptDataException> onDamage)
    implements Service {
  @Override
  public CompletableFuture<Snapshot> read(ReadConsistency terms) {
    return reads.read(terms);
  }

  @Override
  public void withdraw(CompletableFuture<Snapshot> read) {
    read.cancel(false);
  }

  @Override
  public Optional<Partitions> partitions() {
    return Optional.of(gatherer);
  }

  @Override
  public CompletableFuture<WriteOutcome> write(
      byte[] ndjson, @Nullable String idempotencyKey, WriteMode mode, Caller caller) {
    return writes.write(ndjson, idempotencyKey, mode, caller);
  }

  @Override
  public CompletableFuture<WriteOutcome> settle(String key) {
    return writes.settle(key);
  }

  @Override
  public CompletableFuture<WriteOutcome> raiseOffsets(SourceOffsets reached) {
    return writes.raiseOffsets(reached);
  }

  @Override
  public CompletableFuture<WriteOutcome> reconfigure(
      ConfigChange change, @Nullable String key, Caller caller) {
    return writes.reconfigure(change, key, caller);
  }

  @Override
  public long clusterId() {
    Store store = context.self().store();
    return hasState(store.snapshots()) ? store.historyId() : 0;
  }

  private static boolean hasState(Snapshots snapshots) {
    return snapshots.newestSeq() > 0 || snapshots.newestToken().isPresent();
  }

  @Override
  public long ownClusterId() {
    return context.self().store().identity().clusterId();
  }

  @Override
  public boolean isServing() {
    return context.commonSeq().isServing();
  }

  @Override
  public void watch(ServerHealth serverHealth) {
    context.health().watch(serverHealth);
  }

  @Override
  public Optional<String> unready() {
    return context.health().unready();
  }

  @Override
  public boolean isLoading() {
    return context.self().store().recovery().isLoading();
  }

  @Override
  public CompletableFuture<NodeStatus> status() {
    return onLoop(result -> result.complete(admin.status()));
  }

  @Override
  public CompletableFuture<ClusterStatus> cluster() {
    return onLoop(admin::cluster);
  }

  @Override
  public CompletableFuture<Promoted> promote(PromotionTerms terms, OptionalLong givenUpId) {
    return onLoop(result -> link.promote(terms, givenUpId, result));
  }

  @Override
  public CompletableFuture<Long> removeCluster(long clusterId) {
    return onLoop(
        result -> result.completeAsync(() -> link.removeCluster(clusterId), Runnable::run));
  }

  @Override
  public Optional<Heir> heir() {
    return link.heir();
  }

  @Override
  public CompletableFuture<Source> asSource() {
    return onLoop(result -> result.completeAsync(link::asSource, Runnable::run));
  }

  @Override
  public CompletableFuture<String> handOver(@Nullable String successor, Caller caller) {
    return onLoop(result -> admin.handOver(successor, caller, result));
  }

  @Override
  public CompletableFuture<String> remove(String name) {
    return onLoop(result -> admin.remove(name, result));
  }

  @Override
  public CompletableFuture<String> forceRecovery(Set<String> mayGiveUp, Caller caller) {
    return onLoop(result -> admin.forceRecovery(mayGiveUp, caller, result));
  }

  @Override
  public CompletableFuture<String> foundCluster(
      Set<String> nodes, Set<String> mayGiveUp, Caller caller) {
    return onLoop(result -> admin.foundCluster(nodes, mayGiveUp, caller, result));
  }

  @Override
  public CompletableFuture<Boolean> leave() {
    return onLoop(result -> new GracefulShutdown(context, roleState, result).step());
  }

  @Override
  public void reportDamage(CorruptDataException damage) {
    onDamage.accept(damage);
  }

  private <T> CompletableFuture<T> onLoop(Consumer<CompletableFuture<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    context.self().loop().execute(() -> task.accept(result));
    return result;
  }
}
