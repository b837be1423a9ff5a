package tessera.store;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Ownership;
import tessera.store.identity.IdentityFile;

/**
 * Whose disk this is, and what its node has promised. Each change is on the disk before it counts.
 */
public final class StoreIdentity {
  private final StoreContext context;
  private final IdentityFile identity;
  private final CurrentLog current;

  StoreIdentity(StoreContext context, IdentityFile identity, CurrentLog current) {
    this.context = context;
    this.identity = identity;
    this.current = current;
  }

  /** The cluster that this disk belongs to, or 0 before {@link #join}. */
  public long clusterId() {
    return identity.clusterId();
  }

  /** The group that this disk belongs to; {@link GroupId#SOLE} before {@link #join}. Any thread. */
  public GroupId groupId() {
    return identity.groupId();
  }

  /** Durably binds the disk to one group of a cluster, before its first record. */
  public void join(long clusterId, GroupId group) {
    identity.join(clusterId, group);
  }

  /** The same for a cluster of one partition. */
  public void join(long clusterId) {
    join(clusterId, GroupId.SOLE);
  }

  /** Durably passes the disk, with its log, to a new cluster, and promises that one's epoch. */
  public void moveTo(long clusterId, Epoch epoch) {
    current.requireNoWriter();
    identity.noteAncestor(unloggedAncestor().orElse(clusterId()));
    identity.moveTo(clusterId, epoch);
  }

  /** The cluster that the log was brought from, until a committed record is known to name it. */
  public Optional<Long> unloggedAncestor() {
    return Optional.of(identity.ancestorId())
        .filter(id -> id != 0 && id != clusterId())
        .filter(id -> !current.committed().history().ancestorIds().contains(id));
  }

  /** A random id that lasts until the store knowingly loses records. */
  public long diskId() {
    return identity.diskId() + identity.logMarker().losses();
  }

  /** The newest epoch that was promised. */
  public Epoch promised() {
    return identity.promised();
  }

  /** Durably stores a newer epoch before it returns, even on a full disk. */
  public void promise(Epoch epoch) {
    identity.promise(epoch);
  }

  /** In a partition: no rounds are taken from the primaries before this epoch. */
  public Epoch oldestPrimary() {
    return identity.oldestPrimary();
  }

  /** Durably raises that before it returns, even on a full disk. */
  public void fencePrimariesBefore(Epoch epoch) {
    identity.fencePrimariesBefore(epoch);
  }

  /** Present once this cluster is known to share its history with another. Any thread. */
  public Optional<Ownership> otherOwner() {
    return identity.otherOwner();
  }

  /** Durably raises that before it returns, unless a later one is known. */
  public void noteOtherOwner(Ownership news) {
    identity.noteOtherOwner(news);
  }

  /** The last revision of the roster that this node has proposed in the promised epoch, or 0. */
  public long proposedRevision() {
    return identity.proposedRevision();
  }

  /** Durably raises that, off the loop, and then says whether it could. */
  public void noteProposal(long revision, Consumer<Boolean> done) {
    Epoch epoch = promised();
    context
        .jobs()
        .run(
            Loop.Lane.SYNC,
            List.of(),
            Executors.callable(() -> identity.noteProposal(epoch, revision)),
            _ -> done.accept(true),
            failure -> {
              context.absorb(failure);
              done.accept(false);
            });
  }
}
