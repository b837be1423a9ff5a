package tessera.cluster.follow;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Promoted;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.env.Deposition;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.LocalNode;
import tessera.cluster.role.NodeContext;
import tessera.index.Refusal;
import tessera.store.follow.Promotion;
import tessera.store.id.Lineage;
import tessera.store.id.Succession;
import tessera.store.id.Succession.Rival;

/** On any node: urges its primary to take the writes over, until it has or some seconds are up. */
final class PromoteRequest {
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** A source that runs has by then been deposed, so that the answer can say so. */
  private static final Duration FOR_DEPOSING = Duration.ofSeconds(1);

  private final NodeContext context;
  private final LocalNode self;
  private final PromotionTerms terms;
  private final @Nullable Long givenUpId;
  private final CompletableFuture<Promoted> result;
  private final long sinceNanos;
  private long followedAtNanos;

  /** The last that it had as a follower. */
  private long lagNanos = Long.MAX_VALUE;

  PromoteRequest(
      NodeContext context,
      PromotionTerms terms,
      OptionalLong givenUpId,
      CompletableFuture<Promoted> result) {
    this.context = context;
    this.self = context.self();
    this.terms = terms;
    this.givenUpId = givenUpId.isPresent() ? Long.valueOf(givenUpId.getAsLong()) : null;
    this.result = result;
    this.sinceNanos = self.loop().elapsedNanos();
    this.followedAtNanos = sinceNanos - FOR_DEPOSING.toNanos();
  }

  void step() {
    Lineage lineage = self.store().lineage();
    long now = self.loop().elapsedNanos();
    boolean hasRivals = !lineage.succession().rivals().isEmpty();
    boolean dropsRivals = hasRivals && terms == PromotionTerms.SOURCE_IS_GONE;
    boolean awaitsRivals = hasRivals && now - followedAtNanos < FOR_DEPOSING.toNanos();
    boolean isOverdue = now - sinceNanos >= PATIENCE.toNanos();
    Optional<Long> heir = self.source().uncopiedOwnerId().filter(id -> !id.equals(givenUpId));
    if (self.deposition().hasHappened()) {
      refuse(Deposition.NOTICE);
    } else if (lineage.role() == Lineage.Role.RELAYING
        && (terms == PromotionTerms.PLANNED || self.source().workingPrimary().isPresent())) {
      refuse(
          "this cluster has handed over to one of another layout, and no longer copies; to go back, make a new follower");
    } else if (heir.isPresent()) {
      refuse(objectionTo(heir.get()));
    } else if (isOwnerSince(lineage, now) && !dropsRivals && (isOverdue || !awaitsRivals)) {
      result.complete(describe(lineage));
    } else if (isOverdue) {
      result.completeExceptionally(
          Refusal.Code.UNAVAILABLE.because(obstacle(lineage) + "; ask again"));
    } else if (!result.isDone()) {
      if (lineage.follows()) {
        followedAtNanos = now;
        lagNanos = context.commonSeq().lagNanos();
      }
      if (lineage.follows() || dropsRivals) {
        var command = new FollowMessage.Promote(lineage.timeline(), terms, givenUpId);
        self.directory().primary().ifPresent(primary -> self.send(primary, command));
      }
      self.loop().schedule(Promoter.REPEAT, this::step);
    }
  }

  private String objectionTo(long heirId) {
    return "the writes have been handed over to cluster %d, which %s, and this one lacks all since. Use that cluster, or make a new follower of it; to go on without its writes, add --accept-data-loss --give-up %1$d"
        .formatted(
            heirId,
            self.clusterLeases().silent().contains(heirId) ? "does not answer" : "is running");
  }

  /** A node that is cut off may still think its cluster the owner. */
  private boolean isOwnerSince(Lineage lineage, long now) {
    return lineage.takesWrites()
        && context.commonSeq().isServing()
        && context.commonSeq().lagNanos() < now - sinceNanos;
  }

  private Promoted describe(Lineage lineage) {
    Succession last = lineage.succession();
    Long behindMillis =
        lagNanos == Long.MAX_VALUE
            ? null
            : Duration.ofNanos(lagNanos).plus(Promoter.REPEAT).toMillis();
    return new Promoted(
        lineage.timeline(),
        self.store().historyId(),
        last.count() > 0 && last.timeline() == lineage.timeline()
            ? new Promoted.Loss(
                last.sharedSeq(),
                behindMillis,
                last.rivals().stream().map(Rival::clusterId).toList())
            : null);
  }

  private String obstacle(Lineage lineage) {
    if (lineage.role() == Lineage.Role.COPYING) {
      return "this cluster is still copying its source";
    } else if (!lineage.follows()) {
      return "this cluster has no primary at work, or is handing over to its follower";
    } else if (terms != PromotionTerms.PLANNED) {
      return "this cluster's own primary has not been at work for long enough";
    } else if (lineage.heir() == self.store().identity().clusterId()) {
      return "the source has been fenced, and has not said whether it hands over or goes on";
    }
    return context.commonSeq().lagNanos() < Promotion.MOST_BEHIND.toNanos()
        ? "the source did not hand over in time, and goes on taking the writes"
        : "this cluster is over a second behind its source, or cannot hear it";
  }

  private void refuse(String why) {
    result.completeExceptionally(Refusal.Code.INVALID_REQUEST.because(why));
  }
}
