package tessera.cluster.gather;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.cluster.env.AskNetwork;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.index.memory.HeapPool;
import tessera.store.env.Loop;

/**
 * One ask for each of some partitions, until all are answered or one cannot be. An ask goes on to
 * another node of its partition when its node fails, falls silent or lags the other partitions.
 *
 * <p>Thread-safe, with no lock: its result runs the caller's code, which may cancel other waves.
 */
final class Wave {
  /** What all the waves of a node share. */
  record Shared(Loop loop, AskNetwork network, Row row, HedgePolicy hedges) {}

  private static final long UNCOUNTED_BYTES = 16 << 10;
  private static final long LONGEST_CHECK_NANOS = MILLISECONDS.toNanos(100);
  private static final long SHORTEST_CHECK_NANOS = MILLISECONDS.toNanos(1);

  /** How long a node that is not known to be up is waited for. */
  private static final long DOUBT_NANOS = MILLISECONDS.toNanos(400);

  /** The same, if there is nobody else to ask. */
  private static final long LAST_HOPE_NANOS = SECONDS.toNanos(2);

  private record Try(Peer peer, long askedNanos, CompletableFuture<byte[]> reply) {}

  private final Shared shared;
  private final boolean isHeavy;
  private final boolean isNamedByClient;
  private final int textHash;
  private final List<Leg> legs = new ArrayList<>();
  private final byte[][] replies;
  private final CompletableFuture<byte[][]> result = new CompletableFuture<>();
  private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinishedSteps = new AtomicInteger();
  private final HeapPool.Account heap;

  /** How its timer finds it. It is emptied at the end, or the timer would keep the replies. */
  private final AtomicReference<@Nullable Wave> unended = new AtomicReference<>();

  private long startNanos;
  private double draw;
  private int answered;

  /** How long it took until half of the partitions had answered. */
  private long medianNanos = Long.MAX_VALUE / 2;

  /**
   * @param asks at least one, all of one kind
   * @param isNamedByClient whether the client chose the snapshot, and so may hear that it expired
   */
  Wave(Shared shared, int partitions, List<Ask> asks, boolean isNamedByClient, int textHash) {
    this.shared = shared;
    this.textHash = textHash;
    this.isHeavy = asks.getFirst().kind().isHeavy();
    this.isNamedByClient = isNamedByClient;
    this.replies = new byte[partitions][];
    this.heap = shared.loop.heap().open(UNCOUNTED_BYTES);
    asks.forEach(ask -> legs.add(new Leg(ask)));
  }

  CompletableFuture<byte[][]> result() {
    return result;
  }

  /**
   * @param draw see {@link Row#nodesOf}
   */
  void start(double draw) {
    this.draw = draw;
    startNanos = shared.loop.nanos();
    unended.set(this);
    shared.hedges.earn(legs.size());
    var _ = result.handle((_, _) -> inTurn(this::end));
    legs.forEach(leg -> inTurn(() -> begin(leg)));
    checkAfter(isHeavy ? LONGEST_CHECK_NANOS : shared.hedges.usualNanos());
  }

  /** Runs a step now, or leaves it to the thread that is running one and returns false. */
  private boolean inTurn(Runnable step) {
    steps.add(step);
    if (unfinishedSteps.getAndIncrement() > 0) {
      return false;
    }
    do {
      try {
        steps.remove().run();
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    } while (unfinishedSteps.decrementAndGet() > 0);
    return true;
  }

  private void begin(Leg leg) {
    if (!result.isDone() && !leg.tryAnother()) {
      fail(leg.unanswered());
    }
  }

  private void end() {
    legs.forEach(Leg::withdraw);
    heap.close();
    unended.set(null);
  }

  private void checkAfter(long nanos) {
    if (!result.isDone()) {
      shared.network.schedule(Duration.ofNanos(nanos), checkOf(unended));
    }
  }

  private static Runnable checkOf(AtomicReference<@Nullable Wave> unended) {
    return () -> {
      Wave wave = unended.get();
      if (wave != null) {
        wave.inTurn(wave::check);
      }
    };
  }

  private void check() {
    long nowNanos = shared.loop.nanos();
    for (Leg leg : legs) {
      if (!result.isDone() && !leg.isOver) {
        leg.check(nowNanos);
      }
    }
    checkAfter(Math.clamp((nowNanos - startNanos) / 4, SHORTEST_CHECK_NANOS, LONGEST_CHECK_NANOS));
  }

  /** A search that is slow in every partition would be as slow on another row. */
  private boolean isLate(long nowNanos) {
    return nowNanos - startNanos
        > 2 * (legs.size() == 1 ? shared.hedges.usualNanos() : medianNanos);
  }

  private void take(int partition, byte[] reply, long nowNanos) {
    replies[partition] = reply;
    if (++answered == Math.ceilDiv(legs.size(), 2)) {
      medianNanos = nowNanos - startNanos;
    }
    if (!heap.add(reply.length)) {
      fail(Code.OVERLOADED.because("this node has too little memory free for so large a read"));
    } else if (answered == legs.size()) {
      result.complete(replies);
    }
  }

  private void fail(Refusal refusal) {
    result.completeExceptionally(refusal);
  }

  /** One partition's ask. Its methods run in the wave's turns. */
  private final class Leg {
    private final Ask ask;
    private final List<Peer> tried = new ArrayList<>(2);
    private final List<Try> open = new ArrayList<>(2);
    private boolean isHedged;
    private boolean isOver;

    Leg(Ask ask) {
      this.ask = ask;
    }

    boolean tryAnother() {
      return tryFirst(Peer::isPrompt) || tryFirst(_ -> true);
    }

    private boolean tryFirst(Predicate<Peer> isSuitable) {
      for (Peer peer : shared.row.nodesOf(ask, textHash, draw)) {
        if (!tried.contains(peer) && isSuitable.test(peer)) {
          var sent = new Try(peer, shared.loop.nanos(), peer.ask(ask));
          tried.add(peer);
          open.add(sent);
          var _ = sent.reply.handle((reply, failure) -> inTurn(() -> onEnd(sent, reply, failure)));
          return true;
        }
      }
      return false;
    }

    private boolean tryWithinBudget() {
      return tryFirst(peer -> peer.isPrompt() && hasRoom(peer.load()) && shared.hedges.trySpend());
    }

    private boolean hasRoom(Load load) {
      return (ask.kind().mayBeCostly() ? load.pressure() : load.lightPressure()) < 1;
    }

    private void onEnd(Try ended, byte[] reply, @Nullable Throwable failure) {
      if (!isOver) {
        open.remove(ended);
        if (failure == null) {
          onReply(ended, reply);
        } else {
          onRefusal(failure instanceof Refusal refusal ? refusal : unanswered());
        }
      }
    }

    private void onReply(Try winner, byte[] reply) {
      long nowNanos = shared.loop.nanos();
      winner.peer.replied(nowNanos);
      time(winner, nowNanos);
      for (Try loser : open) {
        if (loser.askedNanos - winner.askedNanos < 0) {
          loser.peer.overtaken(loser.askedNanos);
          time(loser, nowNanos);
        }
      }
      withdraw();
      take(ask.partition(), reply, nowNanos);
    }

    /** Later rounds and second asks are of the costlier searches, and would not compare. */
    private void time(Try sent, long nowNanos) {
      if (ask.kind() == Ask.Kind.SEARCH && sent.peer.equals(tried.getFirst())) {
        sent.peer.latency().askTook(nowNanos - sent.askedNanos);
        shared.hedges.askTook(nowNanos - sent.askedNanos);
      }
    }

    private void onRefusal(Refusal refusal) {
      if (refusal.code() == Code.SNAPSHOT_EXPIRED && !isNamedByClient) {
        fail(Code.LAGGING.because(refusal.detail()).at(place()));
      } else if (!refusal.code().retryable()) {
        fail(refusal);
      } else if (refusal.code() == Code.OVERLOADED) {
        if (open.isEmpty() && !tryWithinBudget()) {
          fail(refusal.at(place()));
        }
      } else if (open.isEmpty() && !tryAnother()) {
        fail(Code.LAGGING.because(refusal.detail()).at(place()));
      }
    }

    void check(long nowNanos) {
      if (hasOnlyDoubtsFor(DOUBT_NANOS, nowNanos)) {
        if (!tryAnother() && hasOnlyDoubtsFor(LAST_HOPE_NANOS, nowNanos)) {
          fail(unanswered());
        }
      } else if (!isHeavy && !isHedged && isLate(nowNanos)) {
        isHedged = tryWithinBudget();
      }
    }

    private boolean hasOnlyDoubtsFor(long nanos, long nowNanos) {
      return open.stream()
          .allMatch(sent -> !sent.peer.isUp() && nowNanos - sent.askedNanos > nanos);
    }

    void withdraw() {
      isOver = true;
      open.forEach(sent -> sent.reply.cancel(false));
      open.clear();
    }

    Refusal unanswered() {
      return Code.LAGGING.because("none of its nodes answers").at(place());
    }

    private String place() {
      return "partition " + ask.partition();
    }
  }
}
