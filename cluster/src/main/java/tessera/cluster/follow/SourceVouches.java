package tessera.cluster.follow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.FollowMessage.Newest;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.fresh.SentTimes;
import tessera.cluster.role.NodeContext;
import tessera.store.Store;
import tessera.store.id.StreamPosition;
import tessera.store.id.Token;

/**
 * On a follower's primary: asks the source's primary where its log ends. An answer counts only once
 * this group has copied that far. It then vouches for the lag limit and for {@code fresh}.
 */
final class SourceVouches {
  private static final int MOST_PENDING = 1024;

  private record Answer(Newest newest, long askedAtNanos) {}

  private final NodeContext context;
  private final LocalNode self;
  private final SentTimes asked;
  private final IntervalTimer asking;
  private final Deque<Answer> pending = new ArrayDeque<>();

  SourceVouches(NodeContext context) {
    this.context = context;
    this.self = context.self();
    this.asked = new SentTimes(self.loop());
    this.asking = new IntervalTimer(self, Duration.ofMillis(50));
  }

  void tick() {
    if (asking.isDue()) {
      ask(self.nextId());
    }
  }

  void ask(long id) {
    self.source()
        .primary()
        .ifPresent(primary -> self.send(primary, new FollowMessage.AskNewest(asked.stamp(id))));
  }

  void onNewest(Newest newest) {
    OptionalLong askedAtNanos = asked.sentAtNanos(newest.id());
    if (askedAtNanos.isPresent()) {
      if (pending.size() == MOST_PENDING) {
        pending.removeFirst();
      }
      pending.addLast(new Answer(newest, askedAtNanos.getAsLong()));
      takeReached();
    }
  }

  /** Call it after each commit. */
  void takeReached() {
    while (!pending.isEmpty() && hasCopied(pending.getFirst().newest.end())) {
      vouch(pending.removeFirst());
    }
  }

  private boolean hasCopied(StreamPosition end) {
    return self.store()
        .log()
        .copied()
        .filter(
            own ->
                own.timeline() > end.timeline()
                    || (own.timeline() == end.timeline()
                        && own.after().compareTo(end.after()) >= 0))
        .isPresent();
  }

  private void vouch(Answer answer) {
    Store store = self.store();
    Token token = answer.newest.token();
    long ageNanos = self.loop().elapsedNanos() - answer.askedAtNanos;
    context.commonSeq().vouched(new HeartbeatMessage.FreshnessProof(token, ageNanos));
    Long round = self.group().isPartitioned() ? store.rounds().committed() : null;
    context
        .latest()
        .answered(
            new HeartbeatMessage.Latest(
                answer.newest.id(), token, store.log().committed().position(), round));
  }
}
