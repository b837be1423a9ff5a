package tessera.cluster.follow;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.store.follow.Promotion;
import tessera.store.id.Lineage;
import tessera.store.id.Succession.Rival;

/**
 * After a forced promotion: the new owner's primary tells its rivals, for as long as it takes, and
 * theirs answer once they can never take writes again.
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
    self.deposition().unlogged().ifPresent(this::yieldTo);
    Lineage lineage = self.store().lineage();
    List<Rival> rivals =
        Stream.concat(lineage.succession().rivals().stream(), Stream.ofNullable(challenger))
            .toList();
    if (!rivals.isEmpty()
        && lineage.takesWrites()
        && promotion.get().isPresent()
        && telling.isDue()) {
      var news = new FollowMessage.Depose(own.get(), lineage, self.member().peer());
      for (Rival rival : rivals) {
        rival.peers().forEach(peer -> self.sendToAnyAt(peer, rival.clusterId(), news));
      }
    }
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
    self.deposition().hear(news);
    Lineage lineage = self.store().lineage();
    if (lineage.takesWrites() && lineage.outranks(news.lineage())) {
      challenger = new Rival(news.winner().clusterId(), news.winner().peers());
    } else if (lineage.role() != Lineage.Role.DEPOSED) {
      yieldTo(news);
    } else if (promotion.get().isPresent()) {
      Runnable answer =
          () ->
              self.sendToAnyAt(
                  news.replyTo(), news.winner().clusterId(), new FollowMessage.Deposed());
      if (isRecorded()) {
        answer.run();
      } else {
        recorder.record(news.winner().after(lineage), answer);
      }
    }
  }

  void onDeposed(Member from) {
    challenger = null;
    promotion.get().ifPresent(side -> side.forced().dropRival(from.foreignClusterId()));
  }

  private void yieldTo(FollowMessage.Depose news) {
    promotion.get().ifPresent(side -> side.forced().yieldTo(news.lineage()));
  }

  private boolean isRecorded() {
    return self.source()
        .recorded()
        .map(Source::release)
        .filter(last -> last.role() == Lineage.Role.DEPOSED)
        .isPresent();
  }
}
