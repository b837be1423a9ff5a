package tessera.cluster.fresh;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Deposition;
import tessera.cluster.env.HeartbeatMessage.FreshnessProof;
import tessera.cluster.env.LocalNode;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;

/**
 * The seq at which this node's clients read, and how far that may be behind. With partitions it is
 * one that all of them have reached. It never falls, and only the cluster's primary vouches for it:
 * a builder's vouch speaks for its own group's log, which may lack an acknowledged round. In a
 * follower no vouch of its own nodes counts, but only that of the source's primary.
 */
public final class CommonSeq implements ReadPoint {
  private final LocalNode self;
  private final Freshness ofGroup;
  private final Freshness ofCluster;
  private volatile long seq = -1;
  private volatile List<Integer> silent = List.of();
  private volatile Optional<String> impasse = Optional.empty();

  public CommonSeq(LocalNode self, Freshness ofGroup) {
    this.self = self;
    this.ofGroup = ofGroup;
    this.ofCluster = new Freshness(self, this::seqLimit, () -> Epoch.NONE, this::served);
  }

  private Optional<String> served() {
    return self.follows()
        ? Optional.of("reads of the source")
        : Optional.of("reads across partitions").filter(_ -> self.group().isPartitioned());
  }

  @Override
  public long seqLimit() {
    return self.group().isPartitioned() ? seq : NO_LIMIT;
  }

  @Override
  public boolean isServing() {
    return ofGroup.isServing()
        && (isVouchedByOwnGroup() || ofCluster.isServing())
        && impasse.isEmpty()
        // The vouch of an empty source is reached even so, but by a state with another token.
        && self.store().lineage().role() != Lineage.Role.COPYING
        && !self.deposition().hasHappened();
  }

  /** A cluster that has moved hears no vouch, but keeps its snapshots for those who use them. */
  @Override
  public boolean servesNamedSnapshots() {
    return isServing()
        || (self.store().lineage().role() == Lineage.Role.RELAYING
            && ofGroup.isServing()
            && !self.deposition().hasHappened());
  }

  @Override
  public Optional<String> obstacle() {
    if (self.deposition().hasHappened()) {
      return Optional.of(Deposition.NOTICE);
    } else if (self.store().lineage().role() == Lineage.Role.RELAYING) {
      return Optional.of(
          "its cluster has handed over to one of another layout, to which it passes them");
    }
    List<Integer> now = silent;
    // The primary's group may have no leader for just that reason.
    boolean mayBeTheCause = ofGroup.isServing() || self.group().ordersWrites();
    if (now.isEmpty() || !mayBeTheCause || ofCluster.isServing()) {
      return impasse.or(this::sourcesObstacle);
    }
    return Optional.of(
        now.stream()
            .map(String::valueOf)
            .collect(joining(" or ", "no node of partition ", " answers")));
  }

  private Optional<String> sourcesObstacle() {
    if (!self.follows() || !ofGroup.isServing() || ofCluster.isServing()) {
      return Optional.empty();
    }
    return Optional.of(
        self.store().lineage().role() == Lineage.Role.COPYING
            ? "its cluster is still copying its source"
            : "its cluster is behind its source, or cannot hear it");
  }

  /** The vouch says whose it is. A log that is empty or behind does not know the cluster's role. */
  private boolean isVouchedByOwnGroup() {
    return !self.group().isPartitioned() && !ofGroup.restsOnCopies();
  }

  /** Hears which partitions have no node that serves. */
  public void setSilent(List<Integer> partitions) {
    silent = partitions;
  }

  /** Hears why no release can answer, if none can. */
  public void setImpasse(Optional<String> why) {
    impasse = why;
  }

  /** See {@link Freshness#lagNanos}. */
  public long lagNanos() {
    return isVouchedByOwnGroup() ? ofGroup.lagNanos() : ofCluster.lagNanos();
  }

  /** Hears that this node and one of each partition have a seq. Returns whether it is a new one. */
  public boolean raiseTo(long reached) {
    if (reached <= seq) {
      return false;
    }
    seq = reached;
    update();
    return true;
  }

  /** Takes the primary's vouch, whose age is counted up to now. */
  public void vouched(FreshnessProof proof) {
    ofCluster.vouched(proof);
  }

  /** The primary's newest vouch, if this node's children have no other way to hear it. */
  public @Nullable FreshnessProof proof() {
    return self.group().ordersWrites() && !ofGroup.hearsAFollower() ? null : ofCluster.proof();
  }

  /** On a primary: the vouch for its builders. */
  public @Nullable FreshnessProof proofForBuilders() {
    ofCluster.takeVouchOf(ofGroup);
    return ofCluster.proof();
  }

  /** Call it as time passes. */
  public void update() {
    if (self.group().ordersWrites()) {
      ofCluster.takeVouchOf(ofGroup);
    }
    ofCluster.update();
  }

  @Override
  public void forgetSeqs() {
    ofCluster.forget();
    seq = -1;
  }
}
