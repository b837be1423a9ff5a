package tessera.cluster;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Front;
import tessera.cluster.post.Parts;
import tessera.cluster.post.Post;
import tessera.cluster.replica.Fitness;
import tessera.index.io.CorruptDataException;
import tessera.store.ConfigChange;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** Carries clients' calls from their threads to the parts of a node. */
record NodeService(
    Parts parts,
    Supplier<Post> post,
    Reads reads,
    Writes writes,
    Fitness fitness,
    Operator operator,
    Backups backups,
    Consumer<CorruptDataException> onDamage)
    implements Service {
  @Override
  public CompletableFuture<Snapshot> read(ReadTerms terms) {
    return reads.read(terms);
  }

  @Override
  public void withdraw(CompletableFuture<Snapshot> read) {
    read.cancel(false);
  }

  @Override
  public CompletableFuture<WriteOutcome> write(
      byte[] ndjson, @Nullable String idempotencyKey, Caller caller) {
    return writes.write(ndjson, idempotencyKey, caller);
  }

  @Override
  public CompletableFuture<WriteOutcome> settle(String key) {
    return writes.settle(key);
  }

  @Override
  public CompletableFuture<WriteOutcome> reconfigure(
      ConfigChange change, @Nullable String key, Caller caller) {
    return writes.reconfigure(change, key, caller);
  }

  @Override
  public long clusterId() {
    return parts.self().store().clusterId();
  }

  @Override
  public boolean isServing() {
    return parts.freshness().isServing();
  }

  @Override
  public void watch(Front front) {
    fitness.watch(front);
  }

  @Override
  public Optional<String> unready() {
    return fitness.unready();
  }

  @Override
  public boolean isLoading() {
    return parts.self().store().isLoading();
  }

  @Override
  public CompletableFuture<NodeStatus> status() {
    return onLoop(result -> result.complete(operator.status()));
  }

  @Override
  public CompletableFuture<ClusterStatus> cluster() {
    return onLoop(operator::cluster);
  }

  @Override
  public CompletableFuture<String> handOver(@Nullable String successor, Caller caller) {
    return onLoop(result -> operator.handOver(successor, caller, result));
  }

  @Override
  public CompletableFuture<String> remove(String name) {
    return onLoop(result -> operator.remove(name, result));
  }

  @Override
  public CompletableFuture<String> forceRecovery(Set<String> mayGiveUp, Caller caller) {
    return onLoop(result -> operator.forceRecovery(mayGiveUp, caller, result));
  }

  @Override
  public CompletableFuture<String> foundCluster(
      Set<String> nodes, Set<String> mayGiveUp, Caller caller) {
    return onLoop(result -> operator.foundCluster(nodes, mayGiveUp, caller, result));
  }

  @Override
  public CompletableFuture<Boolean> leave() {
    return onLoop(result -> new Departure(parts, post, result).step());
  }

  @Override
  public void reportDamage(CorruptDataException damage) {
    onDamage.accept(damage);
  }

  private <T> CompletableFuture<T> onLoop(Consumer<CompletableFuture<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    parts.self().loop().execute(() -> task.accept(result));
    return result;
  }
}
