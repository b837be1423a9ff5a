package tessera.cluster.primary;

import tessera.store.log.SeqJump;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.manifest.RoundReader;
import tessera.store.round.SharedState;
import tessera.store.write.StoreWriter;

/**
 * Takes back into the cluster a partition that has given up a piece. Any earlier batch may now be
 * torn, so every group commits an {@code ALIGN} that disowns all earlier tokens, the primary's
 * first. No round is logged until all have it. So a successor whose log ends in one knows to go on.
 */
final class SalvageAligner {
  private static final Logger LOG = LoggerFactory.getLogger(SalvageAligner.class);
  private static final String ALIGNING = "a partition has given up a piece, and it is aligning the groups";

  private final LocalNode self;
  private final List<BuilderLink> links;
  private final IntervalTimer polling;

  /** The epochs of the salvaged builders that were known when it last logged an alignment. */
  private final Map<GroupId, Epoch> covered = new HashMap<>();

  private final Map<GroupId, Long> committedSeqs = new HashMap<>();
  private Optional<String> obstacle;

  /**
   * @param isUnderWay whether an earlier primary may have left some partition unaligned
   */
  SalvageAligner(LocalNode self, List<BuilderLink> links, boolean isUnderWay) {
    this.self = self;
    this.links = links;
    this.polling = new IntervalTimer(self, Duration.ofMillis(100));
    this.obstacle = Optional.of(ALIGNING).filter(_ -> isUnderWay);
  }

  /** Empty unless it is at work. */
  Optional<String> obstacle() {
    return obstacle;
  }

  void tick(StoreWriter writer) {
    if ((obstacle.isPresent() || isNewOneDue()) && polling.isDue()) {
      // Logging the alignment must not let a round follow it.
      obstacle = Optional.of(ALIGNING);
      obstacle = advance(writer);
    }
  }

  void onStanding(GroupId group, Message.Standing standing) {
    committedSeqs.put(group, standing.state().seq());
  }

  /** A builder that can commit has not been deposed, and its recovery can no longer be undone. */
  private boolean isNewOneDue() {
    return links.stream().anyMatch(link -> link.isSalvaged() && link.canCommit() && !isCovered(link))
        && self.store().committedRound() > 0
&& !self.store().config().orElseThrow().formats().mayHavePreviousRelease();
  }

  private boolean isCovered(BuilderLink link) {
    return link.isSalvaged() && link.epoch().equals(covered.get(link.group()));
  }

  private Optional<String> advance(StoreWriter writer) {
    
    if (!self.store().last().equals(self.store().committed())) {
      return obstacle;
    }
    SharedState own = self.store().rounds().sharedState();
    return isNewOneDue() ? alignOwnGroup(writer, own) : alignPartitions(own);
  }

  /** The alignment drops the rounds that it could still deliver. */
  private Optional<String> alignOwnGroup(StoreWriter writer, SharedState own) {
    Optional<String> behind =
        awaited(link -> !link.isSalvaged() && link.publishedRound() < own.round());
    if (behind.isEmpty()) {
      writer.align(own.afterSalvage(seqAfter(own)));
      if (!self.store().last().equals(self.store().committed())) {
        LOG.warn("A partition has given up a piece, so no token up to seq {} holds", own.seq());
        links.stream()
            .filter(BuilderLink::isSalvaged)
            .forEach(link -> covered.put(link.group(), link.epoch()));
      }
    }
    return behind.or(() -> obstacle);
  }

  /** A forced primary may not yet have logged the round that passes the seqs given up. */
  private long seqAfter(SharedState own) {
    return SeqJump.isForcedBetween(own.terms().getLast().epoch(), self.epoch()) ? SeqJump.BY_EPOCH.openingSeq(self.epoch(), own.seq()) : own.seq() + 1;
  }

  private Optional<String> alignPartitions(SharedState own) {
    Predicate<BuilderLink> isUnaligned =
        link -> committedSeqs.getOrDefault(link.group(), 0L) != own.seq();
    for (BuilderLink link : links.stream().filter(isUnaligned).toList()) {
      if (isCovered(link) || link.hasLogged(own.round())) {
        link.send(new Message.Align(own, link.epoch()));
        link.send(new Message.AskStanding(self.nextId()));
      }
    }
    return awaited(isUnaligned);
  }

  private Optional<String> awaited(Predicate<BuilderLink> isAwaited) {
    return links.stream()
        .filter(isAwaited)
        .findFirst()
        .map(link -> "%s, for which it needs a builder and a standby of %s, with all its writes".formatted(ALIGNING, link.group()));
  }
}
