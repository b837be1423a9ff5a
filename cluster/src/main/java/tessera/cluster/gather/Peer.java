package tessera.cluster.gather;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/**
 * A node of a partition, which may be this one, as a gatherer knows it. It is watched on the loop.
 */
final class Peer {
  private static final Duration SILENT = Timeouts.DEFAULT.watch().silent();

  /** How often a spare is watched, and how soon an unanswered watch is followed by another. */
  private static final Duration PACE = Timeouts.DEFAULT.watch().pace();

  private static final int MOST_OPEN_WATCHES = 16;

  private record Watch(long id, CompletableFuture<byte[]> reply) {}

  private final LocalNode self;
  private final Member member;
  private final Ask.Answerer route;
  private final Runnable onNews;
  private final boolean isSelf;
  private final Deque<Watch> watches = new ArrayDeque<>();
  private final Latency latency = new Latency();
  private long watchedAt = -PACE.toNanos();
  private long heardAt;
  private volatile Progress progress = Progress.UNKNOWN;
  private volatile Load load = Load.NONE;
  private volatile boolean isUp;
  private volatile boolean isFar;
  private volatile boolean isStalled;
  private volatile long repliedNanos;

  Peer(LocalNode self, Member member, Ask.Answerer route, Runnable onNews) {
    this.self = self;
    this.member = member;
    this.route = route;
    this.onNews = onNews;
    this.isSelf = member.equals(self.member());
    this.repliedNanos = self.loop().nanos();
  }

  Member member() {
    return member;
  }

  Latency latency() {
    return latency;
  }

  /** A cold node is warmed by its own searches, so it is always ready for those. */
  Progress progress() {
    return isSelf
        ? new Progress(self.store().snapshots().readableSeq(), true, load, self.wire())
        : progress;
  }

  /** Any thread. This node has the snapshot of every read that it gathers. */
  boolean isKnownToHave(long seq) {
    return isSelf || progress.seq() >= seq;
  }

  /** As it last said. Such a node tells its seq, and refuses every other ask. */
  boolean runsPreviousRelease() {
    return progress().wire() < self.wire();
  }

  /** Any thread. Whether it is being watched, and has lately said that it serves. */
  boolean isUp() {
    return isSelf || isUp;
  }

  /** Any thread. As of the last tick. */
  Load load() {
    return load;
  }

  /** Any thread. */
  boolean isFar() {
    return isFar;
  }

  /** Any thread. Whether it is up and near, and has answered since another last stood in for it. */
  boolean isPrompt() {
    return isUp() && !isStalled && !isFar;
  }

  /** Any thread. */
  CompletableFuture<byte[]> ask(Ask ask) {
    return route.answer(ask);
  }

  /** Any thread. */
  void replied(long nowNanos) {
    repliedNanos = nowNanos;
    isStalled = false;
  }

  /** Any thread. Hears that another node has answered what this one was asked at that time. */
  void overtaken(long askedNanos) {
    if (!isSelf && repliedNanos - askedNanos < 0) {
      isStalled = true;
    }
  }

  void tick() {
    isFar = self.isFarFrom(member);
    if (self.passed(SILENT, heardAt)) {
      isUp = false;
    }
    load = isSelf ? route.load() : isUp ? progress.load() : Load.NONE;
  }

  /** Sends a watch if one is due. Watched closely, a node that is up always has one. */
  void watch(boolean closely) {
    if (isSelf || !((closely && isUp && watches.isEmpty()) || self.passed(PACE, watchedAt))) {
      return;
    }
    if (watches.size() == MOST_OPEN_WATCHES) {
      watches.remove().reply.cancel(false);
    }
    watchedAt = self.now();
    var known = new Token(self.store().historyId(), Epoch.NONE, progress.seq());
    var watch =
        ask(new Ask(Ask.Kind.WATCH, member.group().partition(), known, new byte[0], self.wire()));
    long id = self.nextId();
    watches.add(new Watch(id, watch));
    var _ =
        watch.whenComplete(
            (reply, failure) -> {
              if (!(failure instanceof CancellationException)) {
                self.loop().execute(() -> onWatched(id, reply));
              }
            });
  }

  private void onWatched(long id, byte @Nullable [] reply) {
    if (watches.isEmpty() || watches.element().id > id) {
      return;
    }
    while (!watches.isEmpty() && watches.element().id <= id) {
      watches.remove().reply.cancel(false);
    }
    isUp = reply != null;
    if (reply != null) {
      progress = Progress.decode(reply);
      heardAt = self.now();
      replied(self.loop().nanos());
    }
    onNews.run();
  }

  /** Call it when the node has left the directory. */
  void close() {
    isUp = false;
    watches.forEach(watch -> watch.reply.cancel(false));
    watches.clear();
  }
}
