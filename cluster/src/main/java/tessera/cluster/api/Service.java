package tessera.cluster.api;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Source;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.index.listing.WriteMode;
import tessera.store.config.ConfigChange;
import tessera.store.id.SourceOffsets;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/**
 * What a node does for clients. Any thread may call it. A future fails with a {@link
 * tessera.index.Refusal}, and may complete on the loop, so its dependents must move their work
 * elsewhere.
 */
public interface Service {
  /**
   * Pins a snapshot, which the caller must close. Already complete unless the terms need a wait.
   */
  CompletableFuture<Snapshot> read(ReadConsistency terms);

  /**
   * Hears that nobody waits for a {@link #read} any longer. It may then be cancelled; if it gets a
   * snapshot all the same, the caller must close that.
   */
  default void withdraw(CompletableFuture<Snapshot> read) {}

  /** Empty if it stands alone, and so can have no partitions. */
  default Optional<Partitions> partitions() {
    return Optional.empty();
  }

  /** Commits a batch, here or through the primary. Always completes, within some seconds. */
  CompletableFuture<WriteOutcome> write(
      byte[] ndjson, @Nullable String idempotencyKey, WriteMode mode, Caller caller);

  default CompletableFuture<WriteOutcome> write(
      byte[] ndjson, @Nullable String idempotencyKey, Caller caller) {
    return write(ndjson, idempotencyKey, WriteMode.REFUSE, caller);
  }

  default CompletableFuture<WriteOutcome> write(byte[] ndjson, @Nullable String idempotencyKey) {
    return write(ndjson, idempotencyKey, Caller.PATIENT);
  }

  /**
   * The final answer under a key: that of its batch or change, or else {@code settled}, which no
   * later try can alter. A refusal that is not remembered says nothing about the key.
   */
  CompletableFuture<WriteOutcome> settle(String idempotencyKey);

  /**
   * Commits these offsets of a feed's logs where they are higher, and gives those that then stand.
   */
  CompletableFuture<WriteOutcome> raiseOffsets(SourceOffsets reached);

  /** Commits a change of the configuration, as {@link #write} does a batch. */
  CompletableFuture<WriteOutcome> reconfigure(
      ConfigChange change, @Nullable String idempotencyKey, Caller caller);

  default CompletableFuture<WriteOutcome> reconfigure(ConfigChange change, Caller caller) {
    return reconfigure(change, null, caller);
  }

  default CompletableFuture<WriteOutcome> reconfigure(ConfigChange change) {
    return reconfigure(change, Caller.PATIENT);
  }

  /**
   * What clients know the cluster by, which a follower shares with its source. 0 until this node
   * has a state, since only the log says whose history it is.
   */
  long clusterId();

  /** The id that its coordinators hold, by which clients know a new cluster too. */
  long ownClusterId();

  boolean isServing();

  /** Lets the node judge its fitness by what its server sees, too. */
  void watch(ServerHealth serverHealth);

  /** Why shoppers should go elsewhere though the node serves, in words that follow its name. */
  Optional<String> unready();

  /** Whether segments that the node started with, or copied, are still being read into memory. */
  boolean isLoading();

  CompletableFuture<NodeStatus> status();

  CompletableFuture<ClusterStatus> cluster();

  /** Stops listing a node that no longer runs, until it starts again; gives its name. */
  CompletableFuture<String> remove(String name);

  BackupService backups();

  default CompletableFuture<Promoted> promote() {
    return promote(PromotionTerms.PLANNED);
  }

  default CompletableFuture<Promoted> promote(PromotionTerms terms) {
    return promote(terms, OptionalLong.empty());
  }

  /**
   * Has this follower take the writes over from its source.
   *
   * @param givenUpId the cluster to which the source has handed over, if its writes are given up
   */
  default CompletableFuture<Promoted> promote(PromotionTerms terms, OptionalLong givenUpId) {
    return CompletableFuture.failedFuture(
        Refusal.Code.INVALID_REQUEST.because("this node is in no cluster"));
  }

  /** Stops waiting for another cluster that no longer runs, until it is heard; gives its id. */
  default CompletableFuture<Long> removeCluster(long clusterId) {
    return CompletableFuture.failedFuture(
        Refusal.Code.INVALID_REQUEST.because("this node is in no cluster"));
  }

  /** Where reads must go, if this cluster no longer copies the writes. */
  default Optional<Heir> heir() {
    return Optional.empty();
  }

  /** What a new follower of this cluster must know. */
  default CompletableFuture<Source> asSource() {
    return CompletableFuture.failedFuture(
        Refusal.Code.INVALID_REQUEST.because("this node is in no cluster"));
  }

  /**
   * Asks the primary to pass its role to the named standby, or to either; gives the new primary's
   * name.
   */
  CompletableFuture<String> handOver(@Nullable String successor, Caller caller);

  /**
   * Takes over without evidence, giving up writes that only absent nodes hold; gives the new
   * primary's name.
   */
  default CompletableFuture<String> forceRecovery() {
    return forceRecovery(Set.of());
  }

  /** The same, giving up also these silent nodes, and these pieces if no node has them. */
  default CompletableFuture<String> forceRecovery(Set<String> mayGiveUp) {
    return forceRecovery(mayGiveUp, Caller.PATIENT);
  }

  /** The same, unless the caller has left by the time that all nodes have been heard. */
  CompletableFuture<String> forceRecovery(Set<String> mayGiveUp, Caller caller);

  /**
   * Makes these running nodes a new cluster, with another id and the best of their logs; gives the
   * new primary's name.
   */
  default CompletableFuture<String> foundCluster(Set<String> nodes, Set<String> mayGiveUp) {
    return foundCluster(nodes, mayGiveUp, Caller.PATIENT);
  }

  /** The same, unless the caller has left by the time that they have been heard. */
  CompletableFuture<String> foundCluster(Set<String> nodes, Set<String> mayGiveUp, Caller caller);

  /**
   * Prepares the node to stop: it hands over if it is the primary, and has itself replaced if it is
   * a standby. It goes on serving. Completes within seconds, with whether it is out of the group.
   */
  CompletableFuture<Boolean> leave();

  /** A reader met a bad checksum. The node stops serving until it has repaired the data. */
  void reportDamage(CorruptDataException damage);
}
