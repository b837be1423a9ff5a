package tessera.cluster.follow;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.store.follow.KnownCluster;
import tessera.store.follow.Promotion;
import tessera.store.id.Lineage;
import tessera.store.id.Ownership;
import tessera.store.id.Succession.Rival;

/**
 * After a forced promotion: the new owner's primary tells its rivals, for as long as it takes, and
 * theirs answer once they can never take writes again. An answer names the cluster that took the
 * writes next, which is told in its turn. A rival is dropped only when all of that chain have
 * answered.
 */
final class Deposer {
  /** An old region that comes back can take writes until it hears. */
  private static final Duration REPEAT = Duration.ofMillis(250);

  private final LocalNode self;
  private final Supplier<Optional<Promotion>> promotion;
  private final Supplier<Source> own;
  private final TurnRecorder recorder;
  private final IntervalTimer telling;

  /**
   * One that was promoted by force too, and ranks lower. This one may not have known where it is.
   */
  private @Nullable Rival challenger;

  /** By the id of the cluster that answered. A new primary asks again, from the logged rivals. */
  private final Map<Long, Source> successors = new HashMap<>();

  Deposer(
      LocalNode self,
      Supplier<Optional<Promotion>> promotion,
      Supplier<Source> own,
      TurnRecorder recorder) {
    this.self = self;
    this.promotion = promotion;
    this.own = own;
    this.recorder = recorder;
    this.telling = new IntervalTimer(self, REPEAT);
  }

  void tick() {
    if (self.deposition().isDisplaced()) {
      yieldTo(self.deposition().otherOwner());
    }
    rivals().stream().map(Rival::clusterId).filter(this::isRemoved).forEach(this::drop);
    List<Rival> rivals = rivals().stream().flatMap(rival -> chainFrom(rival).stream()).toList();
    if (!rivals.isEmpty() && isOwnersPrimary() && telling.isDue()) {
      rivals.forEach(this::tell);
    }
  }

  /**
   * The question only gives an address: as ever the owner's primary tells, and rank decides. It
   * tells even a source that an operator has called gone, but no cluster of an unrelated history.
   */
  void onAsk(FollowMessage.AskIfDeposed ask) {
    boolean wasLeftBehind =
        ask.historyId() == self.store().lineage().succession().parentId()
            || rivals().stream().anyMatch(rival -> rival.clusterId() == ask.clusterId())
            || isOfAnEarlierHistory(ask.clusterId());
    if (wasLeftBehind && isOwnersPrimary()) {
      tell(new Rival(ask.clusterId(), List.of(ask.replyTo())));
    } else if (wasLeftBehind && !ask.wasPassedOn()) {
      Optional<Member> owner = self.follows() ? self.source().primary() : self.primary();
      owner.ifPresent(node -> self.send(node, ask.passedOn()));
    }
  }

  private boolean isOfAnEarlierHistory(long clusterId) {
    return self.store()
        .followers()
        .find(clusterId)
        .filter(known -> !known.mayBeIn(self.store().historyId()))
        .isPresent();
  }

  private boolean isOwnersPrimary() {
    return self.store().lineage().takesWrites() && promotion.get().isPresent();
  }

  private void tell(Rival rival) {
    var news = new FollowMessage.Depose(own.get(), self.store().lineage(), self.member().peer());
    rival.peers().forEach(peer -> self.sendToAnyAt(peer, rival.clusterId(), news));
  }

  /** The winner may know none of this cluster's other nodes. */
  void onForeignDepose(FollowMessage.Depose news) {
    onDepose(news);
    self.directory()
        .primary()
        .filter(primary -> !primary.equals(self.member()))
        .ifPresent(primary -> self.send(primary, news));
  }

  void onDepose(FollowMessage.Depose news) {
    Lineage lineage = self.store().lineage();
    var winner = Ownership.of(news.winner().clusterId(), news.lineage());
    long ownId = self.store().identity().clusterId();
    if (winner.outranks(ownId, lineage)) {
      self.deposition().hear(winner);
    }
    boolean ranksHigher = Ownership.of(ownId, lineage).outranks(winner.ownerId(), news.lineage());
    if (lineage.takesWrites() && ranksHigher) {
      challenger = new Rival(news.winner().clusterId(), news.winner().peers());
    } else if (lineage.role() != Lineage.Role.DEPOSED) {
      yieldTo(winner);
    } else if (promotion.get().isPresent()) {
      Runnable answer =
          () ->
              self.sendToAnyAt(
                  news.replyTo(),
                  news.winner().clusterId(),
                  new FollowMessage.Deposed(self.source().recorded().orElseThrow()));
      if (isRecorded()) {
        answer.run();
      } else {
        recorder.record(found -> successor(found, news.winner(), lineage).after(lineage), answer);
      }
    }
  }

  void onDeposed(Member from, FollowMessage.Deposed answer) {
    successors.put(from.foreignClusterId(), answer.successor());
    for (Rival rival : rivals()) {
      if (chainFrom(rival).stream().allMatch(each -> successors.containsKey(each.clusterId()))) {
        if (rival.equals(challenger)) {
          challenger = null;
        }
        drop(rival.clusterId());
      }
    }
  }

  private void drop(long rivalId) {
    promotion.get().ifPresent(side -> side.forced().dropRival(rivalId));
  }

  private boolean isRemoved(long clusterId) {
    return self.store().followers().find(clusterId).filter(KnownCluster::isRemoved).isPresent();
  }

  private List<Rival> rivals() {
    List<Rival> logged = self.store().lineage().succession().rivals();
    return Stream.concat(logged.stream(), Stream.ofNullable(challenger)).toList();
  }

  /** The rival and those that took the writes after it, as far as they have answered. */
  private List<Rival> chainFrom(Rival rival) {
    List<Rival> chain = new ArrayList<>(List.of(rival));
    Source next = successors.get(rival.clusterId());
    while (next != null && !isOfThisHistory(next) && !isAmong(chain, next)) {
      chain.add(new Rival(next.clusterId(), next.peers()));
      next = successors.get(next.clusterId());
    }
    return chain;
  }

  private boolean isOfThisHistory(Source other) {
    return other.clusterId() == self.store().identity().clusterId()
        || other.historyId() == self.store().historyId();
  }

  private static boolean isAmong(List<Rival> chain, Source other) {
    return chain.stream().anyMatch(each -> each.clusterId() == other.clusterId());
  }

  /** An heir takes over only once the release is recorded, so the record names any that has. */
  private static Source successor(Optional<Source> recorded, Source winner, Lineage deposed) {
    return recorded
        .filter(heir -> heir.clusterId() != winner.clusterId() && mayStillOwn(heir, deposed))
        .orElse(winner);
  }

  /**
   * Not if this cluster had taken the writes back. One that did so by force answers for its heir
   * only to a winner that has inherited it as a rival.
   */
  private static boolean mayStillOwn(Source heir, Lineage deposed) {
    Lineage release = heir.release();
    if (release == null) {
      return false;
    }
    boolean wasFollowing = deposed.sourcePartitions() > 0;
    boolean wasForcedUnseen =
        deposed.historyId() != release.historyId()
            && deposed.succession().parentId() == release.historyId();
    return wasFollowing || wasForcedUnseen;
  }

  private void yieldTo(Ownership winner) {
    promotion.get().ifPresent(side -> side.forced().yieldTo(winner));
  }

  private boolean isRecorded() {
    return self.source()
        .recorded()
        .map(Source::release)
        .filter(last -> last.role() == Lineage.Role.DEPOSED)
        .isPresent();
  }
}
