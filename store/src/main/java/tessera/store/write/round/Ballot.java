package tessera.store.write.round;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.SlowSteps;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Prepared;
import tessera.store.round.Proposal;
import tessera.store.round.Verdict;
import tessera.store.round.Vote;
import tessera.store.write.Batch;
import tessera.store.write.bulk.BulkFlush;
import tessera.store.write.flush.Flush;
import tessera.store.write.flush.FlushRun;

/**
 * Works out a builder's vote on one proposal: judges its batches on the staged state, and if asked,
 * logs what they would do. Belongs to the loop.
 */
public final class Ballot {
  private final StoreContext context;
  private final LogTail tail;
  private final BulkVoter bulk;
  private final Proposal proposal;
  private final Consumer<Vote> onVote;
  private final Runnable onGap;
  private final SlowSteps.Step timing;
  private final List<Batch> batches = new ArrayList<>();
  private boolean prepares;
  private @Nullable FlushRun running;
  private @Nullable Vote vote;

  /** The vote is cast once the log is committed up to here. */
  private LogPosition votesAt = LogPosition.START;

  private boolean isCast;

  /** {@code onGap} runs when it has stopped working on the staged state. */
  public Ballot(
      StoreContext context,
      LogTail tail,
      BulkVoter bulk,
      Proposal proposal,
      SlowSteps.Step timing,
      Consumer<Vote> onVote,
      Runnable onGap) {
    this.context = context;
    this.tail = tail;
    this.bulk = bulk;
    this.proposal = proposal;
    this.onVote = onVote;
    this.onGap = onGap;
    this.timing = timing;
  }

  public Proposal proposal() {
    return proposal;
  }

  /** Takes the batches of the first entries. Any others are deferred. */
  public void start(List<Batch> admitted) {
    timing.passed("parsing");
    batches.addAll(admitted);
    // The verdicts of a predecessor's PREPARE went with it, so the primary must try anew.
    Prepared pending = tail.staged().prepared();
    boolean wasPrepared = pending != null && pending.attempt().equals(proposal.attempt());
    prepares = proposal.prepares() && !wasPrepared && !tail.isFull();
    judge();
  }

  /** Whether it names positions in the staged segments, so that no merge may be logged. */
  public boolean isFlushing() {
    return running != null;
  }

  /** The vote, once it has been cast. */
  public Optional<Vote> vote() {
    return Optional.ofNullable(isCast ? vote : null);
  }

  /** Casts the vote if it is due. */
  public void release() {
    Vote due = vote;
    if (due != null && !isCast && !votesAt.isAfter(tail.committed().position())) {
      isCast = true;
      timing.endAfter("committing");
      context.jobs().later(() -> onVote.accept(due));
    }
  }

  /** Stops its jobs. What it has logged stays. */
  public void stop() {
    if (running != null) {
      running.end();
      running = null;
    }
  }

  private void judge() {
    stop();
    if (batches.getFirst().isBulk()) {
      bulk.judge(proposal, batches.getFirst(), this::judgedBulk);
      return;
    }
    FlushRun run =
        new FlushRun(
            context,
            tail,
            List.copyOf(batches),
            i -> proposal.entries().get(i).supposedRefused(),
            this::fail);
    running = run;
    run.resolve(() -> judged(run));
  }

  /** With a batch deferred another attempt is likely, so nothing is built. */
  private void judged(FlushRun run) {
    timing.passed("judging");
    List<Verdict> verdicts =
        IntStream.range(0, proposal.entries().size())
            .mapToObj(i -> verdictOn(i, run.flush))
            .toList();
    if (prepares && run.flush.verdicts().size() == verdicts.size()) {
      run.build(tail.staged().servedMillis(), (commit, parts) -> prepare(commit, parts, verdicts));
    } else {
      finish(new Vote(proposal.attempt(), /* prepared= */ false, verdicts));
    }
  }

  private void judgedBulk(Verdict verdict, BulkFlush.@Nullable Result made) {
    if (prepares && made != null) {
      prepare(made.commit(), made.payload(), List.of(verdict));
      bulk.onPrepared();
    } else {
      finish(new Vote(proposal.attempt(), /* prepared= */ false, List.of(verdict)));
    }
  }

  private Verdict verdictOn(int index, Flush flush) {
    if (index >= flush.verdicts().size()) {
      return new Verdict.Deferred();
    }
    int unreadLine = batches.get(index).refusedLine;
    return switch (flush.verdicts().get(index)) {
      case Flush.Verdict.Applied applied -> applied.lines();
      case Flush.Verdict.Refused(Refusal why, _) when unreadLine > 0 ->
          new Verdict.Refused(why.code(), why.detail(), unreadLine, /* isInvalid= */ true);
      case Flush.Verdict.Refused(Refusal why, OptionalInt line) ->
          new Verdict.Refused(
              why.code(),
              why.detail(),
              line.orElse(Verdict.Refused.AFTER_ALL_LINES),
              /* isInvalid= */ false);
      case Flush.Verdict.Remembered _ -> throw new IllegalStateException("a share has no key");
    };
  }

  private void prepare(Edit.Commit commit, List<byte[]> parts, List<Verdict> verdicts) {
    timing.passed("building");
    if (!tail.isSound()) {
      refuseAll("found damaged data");
      return;
    }
    try {
      tail.prepare(proposal.attempt(), commit, parts);
    } catch (DiskFullException full) {
      refuseForRoom();
      return;
    } catch (RecordTooLargeException tooLarge) {
      fail(tooLarge);
      return;
    }
    timing.passed("logging");
    votesAt = tail.staged().position();
    finish(new Vote(proposal.attempt(), /* prepared= */ true, verdicts));
  }

  /** Deletes are what frees a disk, so they get a try by themselves. */
  private void refuseForRoom() {
    if (batches.stream().allMatch(Batch::onlyDeletes)) {
      refuseAll("has a full disk");
    } else {
      batches.replaceAll(
          batch -> batch.onlyDeletes() ? batch : batch.refusedFor(unavailable("has a full disk")));
      judge();
    }
  }

  /** Any batch may be to blame for a bug, so each is tried alone, a round at a time. */
  private void fail(Exception failure) {
    if (!StoreContext.isBug(failure)) {
      context.absorb(failure);
      refuseAll("found damaged data");
    } else if (batches.size() > 1) {
      batches.subList(1, batches.size()).clear();
      judge();
    } else {
      List<Verdict> verdicts =
          new ArrayList<>(Collections.nCopies(proposal.entries().size(), new Verdict.Deferred()));
      verdicts.set(0, Verdict.Refused.of(FlushRun.refusalFor(failure)));
      finish(new Vote(proposal.attempt(), /* prepared= */ false, verdicts));
    }
  }

  private void refuseAll(String trouble) {
    Verdict refused = Verdict.Refused.of(unavailable(trouble));
    finish(
        new Vote(
            proposal.attempt(),
            /* prepared= */ false,
            Collections.nCopies(proposal.entries().size(), refused)));
  }

  private static Refusal unavailable(String trouble) {
    return Refusal.Code.UNAVAILABLE.because(
        "the builder of one of this batch's partitions " + trouble);
  }

  private void finish(Vote made) {
    stop();
    batches.clear();
    vote = made;
    release();
    onGap.run();
  }
}
