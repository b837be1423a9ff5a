package tessera.store.write.round;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.keys.Receipt;
import tessera.store.round.Attempt;
import tessera.store.round.KeptBatch;
import tessera.store.round.Proposal;
import tessera.store.round.Verdict;
import tessera.store.write.Batch;
import tessera.store.write.WriteRequest;
import tessera.store.write.bulk.BulkFlush;
import tessera.store.write.bulk.BulkFlusher;
import tessera.store.write.bulk.BulkTask;

/**
 * A builder's side of the batches with filters. A proposal is such a batch's turn. What is drafted
 * and indexed for it is kept from round to round, since the other partitions may need longer.
 */
public final class BulkVoter {
  private final BulkFlusher flusher;
  private final List<Share> shares = new ArrayList<>();

  /** The one whose turn it is or last was, until its round ends or other lines are proposed. */
  private @Nullable Share current;

  public BulkVoter(BulkFlusher flusher) {
    this.flusher = flusher;
  }

  /**
   * Gives {@code done} the verdict on a proposal's one batch, with its commit if it is accepted.
   */
  void judge(Proposal proposal, Batch batch, BiConsumer<Verdict, BulkFlush.@Nullable Result> done) {
    Share share = shares.stream().filter(each -> each.isIn(proposal)).findAny().orElse(null);
    if (share == null) {
      share = new Share(proposal, batch);
      shares.add(share);
    }
    current = share;
    share.lastProposed = proposal.attempt();
    share.done = done;
    if (share.refused == null && share.result == null && flusher.wantsTurn(share.task)) {
      flusher.flush(share.task);
    } else {
      share.report();
    }
  }

  /** Whether it names positions in the staged segments, so that no merge may be logged. */
  public boolean isFlushing() {
    return flusher.isFlushing() || (current != null && current.result != null);
  }

  /** Whether it is at work beside the rounds, so that a turn now would come too soon. */
  public boolean isPreparing() {
    return shares.stream().anyMatch(each -> !each.task.hasEnded() && !flusher.wantsTurn(each.task));
  }

  /** Ends the turn, unless this is a further pass over a batch that has had its verdict. */
  public void onProposal(Proposal proposal) {
    if (current != null && (current.done != null || !current.isIn(proposal))) {
      endTurn();
    }
  }

  /** The staged state is about to change. */
  public void endTurn() {
    Share last = current;
    current = null;
    if (last != null) {
      last.result = null;
      dropIf(each -> each.done != null);
    }
  }

  /** The log has taken over the file that was indexed ahead, so no later attempt can use it. */
  void onPrepared() {
    if (current != null) {
      current.task.noteLogged();
    }
    dropIf(each -> each.equals(current));
    current = null;
  }

  public void keepOnly(KeptBatch kept) {
    dropIf(each -> each.done == null && kept.drops(each.lastProposed, each.batchId));
  }

  public void dropAll() {
    dropIf(_ -> true);
    current = null;
  }

  private void dropIf(Predicate<Share> chosen) {
    shares.stream().filter(chosen).forEach(share -> flusher.end(share.task));
    shares.removeIf(chosen);
  }

  private final class Share implements BulkTask.Owner {
    final long batchId;
    final BulkTask task;
    Attempt lastProposed;
    @Nullable BiConsumer<Verdict, BulkFlush.@Nullable Result> done;
    BulkFlush.@Nullable Result result;
    Verdict.@Nullable Refused refused;

    Share(Proposal proposal, Batch batch) {
      batchId = proposal.entries().getFirst().batchId();
      lastProposed = proposal.attempt();
      task = new BulkTask(new WriteRequest(batch, _ -> {}), this);
    }

    boolean isIn(Proposal proposal) {
      return proposal.attempt().epoch().equals(lastProposed.epoch())
          && proposal.entries().stream().anyMatch(entry -> entry.batchId() == batchId);
    }

    void report() {
      var waiting = done;
      done = null;
      if (waiting != null) {
        Verdict unrefused =
            result == null ? new Verdict.Deferred(task.needsBuild) : result.verdict();
        waiting.accept(refused == null ? unrefused : refused, result);
      }
    }

    @Override
    public void flushed(BulkTask own, BulkFlush.Result made) {
      task.stage = BulkTask.Stage.READY;
      result = made;
    }

    @Override
    public void answer(BulkTask own, Receipt receipt) {
      throw new IllegalStateException("a share has no key");
    }

    @Override
    public void refuse(BulkTask own, Refusal refusal, int place) {
      end(own);
      refused =
          new Verdict.Refused(refusal.code(), refusal.detail(), place, /* isInvalid= */ false);
    }

    @Override
    public void end(BulkTask own) {
      flusher.end(own);
    }

    @Override
    public void onTurnEnded() {
      report();
    }
  }
}
