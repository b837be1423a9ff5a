package tessera.store.write.round;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.config.Config;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.env.SlowSteps;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.round.Attempt;
import tessera.store.round.Builders;
import tessera.store.round.CommitPace;
import tessera.store.round.Proposal;
import tessera.store.round.Vote;
import tessera.store.write.Batch;
import tessera.store.write.WriteRequest;
import tessera.store.write.bulk.BulkWorker;
import tessera.store.write.flush.Receipts;
import tessera.store.write.queue.BatchLogger;
import tessera.store.write.queue.FlushTimer;
import tessera.store.write.queue.Flusher;
import tessera.store.write.queue.PendingAnswers;
import tessera.store.write.queue.WriteQueue;

/**
 * Group commit across partitions, by two-phase commit. It runs one round at a time, in the place of
 * a {@link Flusher}: the builders prepare their lines and vote, and it logs the decision.
 *
 * <p>Only this primary can log its attempts, and it logs only its latest. So until a round is
 * logged, any of its batches can still be refused, whatever the builders have prepared.
 */
public final class RoundRunner implements BatchLogger {
  /** After this long, batches whose verdicts have not settled wait for the next round. */
  private static final Duration PASSES = Duration.ofMillis(30);

  /** It doubles each time for the same batch, which may be what makes its builder stand still. */
  private static final Duration SILENT = Duration.ofMillis(250);

  /** For a builder that keeps saying that it is at work. The largest batch takes far less. */
  private static final Duration LONGEST_VOTE = Duration.ofSeconds(60);

  /** From when a partition is known to be slow. */
  private static final Duration LONGEST_HOLD_UP = CommitPace.PATIENCE.minus(CommitPace.LONG_WAIT);

  /** A round or a vote that takes longer puts an answer within 100 ms out of reach. */
  public static final Duration SLOW = Duration.ofMillis(50);

  /** So many unsettled batches may wait. Each costs every later round its passes. */
  private static final int MOST_CONTENDED = 256;

  private final StoreContext context;
  private final LogTail tail;
  private final WriteQueue queue;
  private final PendingAnswers answers;
  private final Builders builders;
  private final Runnable onGap;
  private final RoundLog log;
  private final RoundIntake intake;
  private final FlushTimer timer;
  private final SlowSteps slowRounds;
  private @Nullable Run running;
  private boolean lastWasAlone = true;
  private boolean lastWasEmpty;
  private long windowOpenNanos;

  /** For how long the last round waited for a slow partition. */
  private long lastHoldUpNanos;

  /** Whether a builder may hold a {@code PREPARE} that no round ends. It cannot merge meanwhile. */
  private boolean owesRound = true;

  /** {@code onGap} runs when a round has ended, and when another may have become possible. */
  public RoundRunner(
      StoreContext context,
      LogTail tail,
      WriteQueue queue,
      PendingAnswers answers,
      LongSupplier servedMillis,
      Builders builders,
      Runnable onGap) {
    this.context = context;
    this.tail = tail;
    this.queue = queue;
    this.answers = answers;
    this.builders = builders;
    this.onGap = onGap;
    log = new RoundLog(tail, builders, servedMillis);
    intake = new RoundIntake(context.jobs(), queue, answers, builders);
    timer = new FlushTimer(context, onGap);
    slowRounds = new SlowSteps("rounds", SLOW, context.jobs()::nanos);
    windowOpenNanos = context.jobs().nanos();
    builders.listen(this::onNews);
  }

  @Override
  public boolean isFlushing() {
    return running != null;
  }

  @Override
  public void onQueued(WriteRequest request) {
    intake.sendAhead(request, tail.staged());
  }

  @Override
  public boolean getReady() {
    if (builders.obstacle().isPresent() || !log.isWindowOpen()) {
      return false;
    }
    windowOpenNanos = context.jobs().nanos();
    if (owesRound && log.isCommitted() && tail.isSound()) {
      var _ = tryToDecide(log.newAttempt(), List.of(), log.endOfEmptyRound(), new TreeMap<>());
    }
    return log.isCommitted() && log.endOfEmptyRound() == tail.staged().seq();
  }

  @Override
  public Optional<String> outage() {
    return hasPassed(RoundIntake.HOLD, windowOpenNanos)
        ? Optional.of(
            builders
                .obstacle()
                .orElse("a partition is too far behind, so no write is applied until it is back"))
        : Optional.empty();
  }

  @Override
  public Edit configure(Config config, Optional<Part> keys) {
    return log.configure(config, keys);
  }

  @Override
  public void flushIfDue() {
    boolean isUrgent =
        (lastWasAlone && answers.isEmpty())
            || queue.plainLines() >= Flusher.FULL_LINES
            || !queue.isAllPlain();
    if (tail.isFull() || !timer.tryStart(isUrgent && !lastWasEmpty)) {
      return;
    }
    List<RoundEntry> entries = intake.take(tail.staged().seq());
    lastWasAlone = entries.size() == 1;
    lastWasEmpty = entries.isEmpty();
    if (!entries.isEmpty()) {
      open(entries, intake::putBack);
    }
  }

  /** Opens a round. When it ends, {@code onEnd} gets the entries that it has not answered. */
  void open(List<RoundEntry> entries, Consumer<List<RoundEntry>> onEnd) {
    Run run = new Run(entries, onEnd);
    running = run;
    run.lookUpKeys();
  }

  public RoundLog log() {
    return log;
  }

  public BulkWorker newBulkWorker() {
    return new BulkRounds(context.jobs(), builders, this, intake, log);
  }

  @Override
  public void refuseRunning(String why) {
    if (running != null) {
      running.refuse(_ -> true, UNAVAILABLE, why);
      running.end();
    }
  }

  @Override
  public void refusePassed(String why) {
    intake.refuseReturned(why);
  }

  /** The next round's lines can travel and be parsed before it may open. */
  private void sendAheadWhileCommitting() {
    if (running == null) {
      intake.sendAllAhead(tail.staged());
    }
  }

  private void onNews() {
    if (running == null) {
      onGap.run();
    } else {
      running.review();
    }
  }

  private boolean tryToDecide(
      Attempt attempt,
      List<Integer> prepared,
      long lastSeq,
      SortedMap<IdempotencyKey, Receipt> receipts) {
    try {
      log.decide(attempt, prepared, lastSeq, receipts);
    } catch (DiskFullException full) {
      return false;
    }
    owesRound = false;
    return true;
  }

  private boolean hasPassed(Duration duration, long sinceNanos) {
    return context.jobs().nanos() - sinceNanos >= duration.toNanos();
  }

  /** The open round. */
  private final class Run {
    private final RoundPasses passes;
    private final Consumer<List<RoundEntry>> onEnd;
    private final long openedNanos = context.jobs().nanos();
    private final SlowSteps.Step timing = slowRounds.start();
    private int lastAwaited = -1;
    private @Nullable Attempt attempt;
    private long proposedNanos;
    private OptionalLong heldUpSince = OptionalLong.empty();

    Run(List<RoundEntry> entries, Consumer<List<RoundEntry>> onEnd) {
      this.onEnd = onEnd;
      passes = new RoundPasses(entries);
    }

    void lookUpKeys() {
      Manifest base = tail.staged();
      List<Batch> batches = passes.entries().stream().map(RoundEntry::batch).toList();
      context
          .jobs()
          .run(
              Lane.FLUSH,
              base.files(),
              () -> Receipts.lookUp(batches, base),
              known -> {
                if (this.equals(running)) {
                  timing.passed("looking up keys");
                  dropRepeats(known);
                  propose();
                }
              },
              failure -> {
                if (this.equals(running)) {
                  context.absorb(failure);
                  refuseRunning("the primary found damaged data");
                }
              });
    }

    /** A second try with a key waits for the round of the first. */
    private void dropRepeats(Map<IdempotencyKey, Receipt> known) {
      for (RoundEntry repeat : passes.remove(each -> known.containsKey(each.batch().key))) {
        answers.await(repeat.request, Objects.requireNonNull(known.get(repeat.batch().key)));
      }
      Set<IdempotencyKey> seen = new HashSet<>();
      passes.holdBack(each -> each.batch().key != null && !seen.add(each.batch().key));
    }

    private void propose() {
      builders.all().forEach(Builders.Builder::withdraw);
      boolean allAvailable = builders.all().stream().allMatch(Builders.Builder::isAvailable);
      passes.holdBack(each -> (!allAvailable || each.silences() > 0) && intake.lacksBuilder(each));
      Attempt next = log.newAttempt();
      attempt = next;
      proposedNanos = context.jobs().nanos();
      Map<Integer, Proposal> proposals = passes.propose(next, tail.staged().round() + 1);
      if (proposals.isEmpty()) {
        decide(next);
      } else {
        owesRound = true;
        proposals.forEach((partition, proposal) -> builders.all().get(partition).propose(proposal));
      }
    }

    void review() {
      if (attempt == null) {
        return;
      }
      Map<Integer, Vote> votes = new HashMap<>();
      boolean givesUp = false;
      List<Integer> partitions = passes.partitions();
      for (int partition : partitions) {
        Optional<Vote> vote = builders.all().get(partition).vote();
        vote.ifPresent(cast -> votes.put(partition, cast));
        lastAwaited = vote.isEmpty() ? partition : lastAwaited;
        givesUp |= vote.isEmpty() && giveUpIfOverdue(partition);
      }
      if (givesUp) {
        propose();
      } else if (votes.size() == partitions.size()) {
        if (passes.count(votes, hasPassed(PASSES, openedNanos))) {
          decide(attempt);
        } else {
          propose();
        }
      }
    }

    /** Returns whether this partition's vote is waited for no longer. */
    private boolean giveUpIfOverdue(int partition) {
      Builders.Builder builder = builders.all().get(partition);
      if (builder.report().isSlow() && heldUpSince.isEmpty()) {
        heldUpSince = OptionalLong.of(context.jobs().nanos());
      }
      if (builder.report().isStalled()
          || (builder.report().isSlow() && holdsUpOthers())
          || hasPassed(LONGEST_VOTE, proposedNanos)) {
        refuse(each -> each.touches(partition), UNAVAILABLE, RoundIntake.stalled(partition));
        return true;
      } else if (builder.isAvailable() && !builder.wasReplaced()) {
        return false;
      }
      List<RoundEntry> own =
          passes.entries().stream().filter(each -> each.touches(partition)).toList();
      int silences = own.stream().mapToInt(RoundEntry::silences).max().orElse(0);
      if (!builder.wasReplaced()
          && builder.silence().toNanos()
              < Math.min(SILENT.toNanos() << Math.min(silences, 8), RoundIntake.HOLD.toNanos())) {
        return false;
      }
      own.forEach(each -> each.noteSilent(partition, builder.proposedIn()));
      return true;
    }

    /** A batch may have been queued for all of the round before its own. */
    private boolean holdsUpOthers() {
      return holdUpNanos()
              >= Math.max(SILENT.toNanos(), LONGEST_HOLD_UP.toNanos() - lastHoldUpNanos)
          && Stream.concat(
                  passes.entries().stream().map(each -> each.request),
                  queue.all(WriteQueue.Plain.class).stream().map(WriteQueue.Plain::request))
              .anyMatch(intake::avoidsSlowPartitions);
    }

    private long holdUpNanos() {
      long now = context.jobs().nanos();
      return now - heldUpSince.orElse(now);
    }

    private void decide(Attempt latest) {
      timing.passed("voting");
      if (lastAwaited >= 0) {
        timing.remark("partition " + lastAwaited + " voted last");
      }
      long seq = tail.staged().seq();
      SortedMap<IdempotencyKey, Receipt> remembered = new TreeMap<>();
      List<Runnable> replies = new ArrayList<>();
      for (RoundEntry entry : passes.entries()) {
        Refusal refusal = entry.refusal();
        IdempotencyKey key = entry.batch().key;
        if (refusal != null && (key == null || refusal.code().retryable())) {
          replies.add(() -> answers.refuseJudged(entry.request, refusal));
          continue;
        }
        if (refusal == null && !entry.batch().isDryRun()) {
          seq++;
        }
        Receipt receipt =
            refusal == null ? entry.receipt(seq) : Receipt.of(entry.batch().digest, refusal);
        if (key != null) {
          remembered.put(key, receipt);
        }
        replies.add(() -> answers.await(entry.request, receipt));
      }
      if (!tail.isSound()) {
        refuse(_ -> true, UNAVAILABLE, "the primary found damaged data");
      } else if (replies.isEmpty() || tryToDecide(latest, passes.partitions(), seq, remembered)) {
        replies.forEach(Runnable::run);
      } else {
        refuse(_ -> true, UNAVAILABLE, "the primary's disk is full");
      }
      timing.endAfter("logging");
      end();
      context.jobs().later(RoundRunner.this::sendAheadWhileCommitting);
      onGap.run();
    }

    void refuse(Predicate<RoundEntry> chosen, Refusal.Code code, String why) {
      passes.remove(chosen).forEach(each -> answers.refuse(each.request, code, why));
    }

    void end() {
      builders.all().forEach(Builders.Builder::withdraw);
      List<RoundEntry> waiting = new ArrayList<>();
      int contended = 0;
      for (RoundEntry entry : passes.heldBack()) {
        if (passes.ranOutOfPasses() && entry.mayNeedPasses() && ++contended > MOST_CONTENDED) {
          answers.refuse(
              entry.request,
              OVERLOADED,
              "too many conditional batches contend for the same listings");
        } else {
          waiting.add(entry);
        }
      }
      onEnd.accept(waiting);
      lastHoldUpNanos = holdUpNanos();
      running = null;
    }
  }
}
