package tessera.server.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Partitions;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.memory.AllocationMeter;
import tessera.index.memory.HeapPool;
import tessera.index.search.gather.Gather;
import tessera.server.http.Problem;

/**
 * One request that is answered from all the partitions. It holds no thread while it waits for them.
 * The steps between two waves of asks run on its event loop only while the request is light and its
 * replies are small.
 */
final class GatheredRead implements SearchContext {
  /**
   * What all the gathered reads of a server share.
   *
   * @param costly admits what may be costly, so that a flood of that takes no shopper's turn
   */
  record Shared(
      ReadDeadlines deadlines,
      SearchMemory memory,
      HeavyWorkLimiter share,
      LongSearchPool overrun,
      LongSearchPool heavy,
      GatherAdmission shoppers,
      GatherAdmission costly) {}

  /** Too short a time in which to allocate much. */
  private static final long METER_NANOS = 100_000;

  private static final long UNCOUNTED_REPLY_BYTES = 16 << 10;

  private static final int PARTS_AT_ONCE = 8;

  /** An event loop merges no more than this for one request. */
  private static final long QUICK_REPLY_BYTES = 512 << 10;

  private record Wave(GatheredWork.Part part, CompletableFuture<byte[][]> replies) {}

  private final Shared shared;
  private final PinnedRead read;
  private final GatheredWork work;

  /** Whether it goes with the shoppers in case it is cheap, before it queues with the costly. */
  private final boolean isTrial;

  private final SearchMemory.Account memory;
  private final AnswerBuffer answer = new AnswerBuffer();
  private final HeapPool.Account heldReplies = HeapPool.OF_THIS_JVM.open(UNCOUNTED_REPLY_BYTES);
  private final AllocationMeter meter = new AllocationMeter();
  private final Deque<GatheredWork.Part> unwritten = new ArrayDeque<>();
  private List<Wave> waves = List.of();
  private int begun = -1;
  private long replyBytes;

  /** Of the replies that the unwritten parts keep. */
  private long keptBytes;

  private long meteredNanos = System.nanoTime();
  private @Nullable HeavyWorkTurns turns;
  private GatherAdmission.@Nullable Turn place;

  private GatheredRead(Shared shared, PinnedRead read, GatheredWork work, boolean isTrial) {
    this.shared = shared;
    this.read = read;
    this.work = work;
    this.isTrial = isTrial;
    this.memory = shared.memory.open();
  }

  /** Call it on an event loop, within {@link PinnedRead#run}. */
  static void start(Shared shared, PinnedRead read, GatheredWork work) {
    shared.deadlines.watch(read);
    boolean isTrial =
        work.mayBeCostly()
            && !work.isHeavy()
            && work.count() == 1
            && shared.costly.isFull()
            && shared.shoppers.hasSlack();
    new GatheredRead(shared, read, work, isTrial).proceedInTurn();
  }

  private void close() {
    memory.close();
    heldReplies.close();
    if (place != null) {
      place.close();
    }
  }

  private void proceedInTurn() {
    read.whenReleased(this::close);
    if (work.asksOnePartition()) {
      proceed();
      return;
    }
    GatherAdmission admission = work.mayBeCostly() && !isTrial ? shared.costly : shared.shoppers;
    place = admission.join(partsAtOnce());
    if (place.begun.state() == Future.State.SUCCESS) {
      proceed();
    } else {
      work.shrink();
      read.resumeAfter(place.begun, this::proceed);
    }
  }

  @Override
  public void check() {
    read.check();
    long nowNanos = System.nanoTime();
    if (nowNanos - meteredNanos > METER_NANOS) {
      meteredNanos = nowNanos;
      coverMemory();
    }
    if (turns != null) {
      turns.giveWay(nowNanos);
    }
  }

  /** The replies and a large answer are of known size, and are charged to the heap's pool. */
  private void coverMemory() {
    memory.cover(meter.bytes() - answer.largeBytes());
  }

  private void proceed() {
    for (Wave wave : waves) {
      replyBytes += sizeOf(wave.replies.resultNow());
    }
    if (work.isHeavy() || replyBytes > QUICK_REPLY_BYTES) {
      LongSearchPool threads = work.mayBeCostly() ? shared.heavy : shared.overrun;
      LongSearchPool.Job job = _ -> read.run(_ -> stepInTurns());
      read.willQueue(() -> threads.withdraw(0, job));
      threads.submit(0, job);
    } else {
      step();
      answerOrWait();
    }
  }

  private void stepInTurns() {
    long graceNanos = work.mayBeCostly() ? 0 : SearchScheduler.LIGHT_NANOS;
    try (var own =
        HeavyWorkTurns.ofSearch(
            shared.share, read::check, System.nanoTime(), graceNanos, /* isNew= */ true)) {
      turns = own;
      step();
    } finally {
      turns = null;
    }
    answerOrWait();
  }

  /** Goes as far as it can without further replies. */
  private void step() {
    meter.start();
    List<Wave> answered = waves;
    waves = new ArrayList<>();
    try {
      if (begun < 0) {
        work.open(read, answer, memory, this);
        begun = 0;
      }
      answered.forEach(this::take);
      while (waves.isEmpty() && (begun < work.count() || !unwritten.isEmpty())) {
        while (!unwritten.isEmpty()) {
          unwritten.remove().write().accept(answer);
        }
        var _ = heldReplies.add(-keptBytes);
        keptBytes = 0;
        beginParts();
      }
      coverMemory();
    } catch (RuntimeException failure) {
      waves.forEach(wave -> wave.replies.cancel(false));
      throw failure;
    } finally {
      meter.stop();
    }
  }

  /** A few are gathered side by side, unless only their matches bound their replies. */
  private int partsAtOnce() {
    return work.mayBeCostly() ? 1 : Math.clamp(work.count(), 1, PARTS_AT_ONCE);
  }

  private void beginParts() {
    while (begun < work.count() && unwritten.size() < partsAtOnce()) {
      unwritten.add(work.part(begun++, read, this));
      ask(unwritten.getLast(), Ask.Kind.SEARCH);
    }
  }

  private void take(Wave wave) {
    byte[][] replies = wave.replies.resultNow();
    for (int partition = 0; partition < replies.length; partition++) {
      if (replies[partition] != null) {
        wave.part.gather().accept(partition, replies[partition]);
      }
    }
    boolean areKept = wave.part.gather().keepsReplies();
    ask(wave.part, Ask.Kind.FOLLOW_UP);
    if (areKept) {
      keptBytes += sizeOf(replies);
    } else {
      var _ = heldReplies.add(-sizeOf(replies));
    }
  }

  private void ask(GatheredWork.Part part, Ask.Kind ifLight) {
    List<Gather.Ask> asks = part.gather().nextAsks(this);
    if (!asks.isEmpty()) {
      byte[][] bodies = Partitions.bodiesOf(asks, read.partitionCount());
      waves.add(new Wave(part, read.ask(kindOr(ifLight), part.textHash(), bodies)));
      var _ = waves.getLast().replies.thenAccept(this::hold);
    }
  }

  private Ask.Kind kindOr(Ask.Kind ifLight) {
    if (work.isHeavy()) {
      return Ask.Kind.HEAVY_SEARCH;
    } else if (isTrial) {
      return Ask.Kind.BRIEF_COUNT;
    }
    return work.mayBeCostly() ? Ask.Kind.FAR_COUNT : ifLight;
  }

  /** Any thread. A wave counts its replies only until it ends, and the read keeps them longer. */
  private void hold(byte[][] replies) {
    if (!heldReplies.add(sizeOf(replies)) && !read.isReleased()) {
      read.giveUp(
          Problem.of(
              Refusal.Code.OVERLOADED, "this node has too little memory free for so large a read"));
    }
  }

  private static long sizeOf(byte[][] replies) {
    long bytes = 0;
    for (byte[] reply : replies) {
      bytes += reply == null ? 0 : reply.length;
    }
    return bytes;
  }

  /** The last thing that a step's thread does, since the next may begin at once. */
  private void answerOrWait() {
    if (waves.isEmpty()) {
      read.answer(work.finish(answer));
    } else if (isTrial) {
      var replies = waves.getFirst().replies;
      var ended = replies.exceptionally(_ -> new byte[0][]);
      var _ = ended.handle((_, _) -> replies.cancel(false));
      read.resumeAfter(ended, this::proceedOrQueue);
    } else {
      read.resumeAfter(waves.size() == 1 ? waves.getFirst().replies : allOf(waves), this::proceed);
    }
  }

  private void proceedOrQueue() {
    if (hasReplies(waves.getFirst())) {
      proceed();
    } else {
      close();
      new GatheredRead(shared, read, work, /* isTrial= */ false).proceedInTurn();
    }
  }

  /** Ends with the first failure, and then withdraws the other waves. */
  private static CompletableFuture<?> allOf(List<Wave> waves) {
    var all = new CompletableFuture<List<Wave>>();
    for (Wave wave : waves) {
      var _ = all.handle((_, _) -> wave.replies.cancel(false));
      var _ =
          wave.replies.handle(
              (_, failure) ->
                  failure != null
                      ? all.completeExceptionally(failure)
                      : waves.stream().allMatch(GatheredRead::hasReplies) && all.complete(waves));
    }
    return all;
  }

  private static boolean hasReplies(Wave wave) {
    return wave.replies.state() == Future.State.SUCCESS;
  }
}
