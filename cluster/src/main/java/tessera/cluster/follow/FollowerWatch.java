package tessera.cluster.follow;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.store.id.Succession.Rival;

/**
 * On each node that could become a source's primary: asks the followers that are silent whether
 * they have gone on without it. A winner calls only the addresses that it knew, and this cluster
 * may have come back with others. Nothing waits for an answer.
 */
final class FollowerWatch {
  private static final Duration ASK = Duration.ofSeconds(1);

  /** Less than a forced promotion takes. */
  private static final Duration SILENT = Duration.ofSeconds(3);

  private static final int MOST_PEERS = 8;

  private final LocalNode self;
  private final IntervalTimer asking;
  private final Map<Long, Long> heardAt = new HashMap<>();

  FollowerWatch(LocalNode self) {
    this.self = self;
    this.asking = new IntervalTimer(self, ASK);
  }

  void onFollower(Member from, FollowMessage.Follower news) {
    heardAt.put(from.foreignClusterId(), self.now());
    self.store().followers().note(rival(from.foreignClusterId(), news.peers()));
  }

  /** A deposed cluster asks too, since it can answer only a winner that finds it. */
  void tick() {
    if (!self.group().ordersWrites() || !asking.isDue()) {
      return;
    }
    heardAt.values().removeIf(at -> self.passed(SILENT, at));
    var ask =
        new FollowMessage.AskIfDeposed(
            self.store().identity().clusterId(),
            self.store().historyId(),
            self.member().peer(),
            false);
    Stream.concat(self.store().followers().list().stream(), formerSource())
        .filter(other -> !heardAt.containsKey(other.clusterId()))
        .distinct()
        .forEach(
            other -> other.peers().forEach(at -> self.sendToAnyAt(at, other.clusterId(), ask)));
  }

  /** The link may have failed in a promotion, before the old owner had spoken as a follower. */
  private Stream<Rival> formerSource() {
    return self.source().recorded().stream()
        .filter(_ -> !self.store().lineage().copies())
        .map(source -> rival(source.clusterId(), source.peers()));
  }

  private static Rival rival(long clusterId, List<String> peers) {
    return new Rival(clusterId, peers.stream().limit(MOST_PEERS).toList());
  }
}
