package tessera.store.write.round;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.BatchShare;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Jobs;
import tessera.store.id.Epoch;
import tessera.store.round.LinesAhead;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.write.Batch;

/**
 * Has each batch's lines for this partition parsed and analysed once, off the loop, however many
 * attempts name them. Belongs to the loop.
 *
 * <p>Only a round frees the heap that these shares take, so none waits for room beside another. One
 * that finds none is left to a later round. The first of a round is then read alone, and may wait.
 */
public final class ParsedShares {
  /** Small shares are parsed together, in jobs of about this size. */
  private static final int JOB_BYTES = 32 << 10;

  private record Key(Epoch primary, long batchId) {}

  private final class Share {
    final BatchShare lines;
    final Schema schema;
    final HeapPool.Account heap;
    final boolean isAlone;
    boolean isBegun;
    @Nullable Batch batch;
    long lastRound;
    volatile boolean isDropped;

    Share(BatchShare lines, Schema schema, boolean isAlone) {
      this.lines = lines;
      this.schema = schema;
      this.isAlone = isAlone;
      heap = isAlone ? jobs.heap().open() : jobs.heap().openImpatient();
    }

    boolean isCrowdedOut() {
      return !isAlone
          && batch != null
          && batch.refusal != null
          && batch.refusal.code() == OVERLOADED;
    }

    /** Drops this, and gives one that has only its lines. */
    Share unread(boolean alone) {
      drop();
      Share again = new Share(lines, schema, alone);
      again.lastRound = lastRound;
      return again;
    }

    void drop() {
      isDropped = true;
      heap.close();
    }

    /** For a job. */
    Optional<Batch> parse() {
      return isDropped ? Optional.empty() : Optional.of(Batch.parse(lines, schema, heap));
    }
  }

  private record Waiter(List<Share> shares, Consumer<List<Batch>> done) {}

  private final Jobs jobs;
  private final Map<Key, Share> shares = new LinkedHashMap<>();
  private @Nullable Waiter waiter;

  public ParsedShares(Jobs jobs) {
    this.jobs = jobs;
  }

  public void readAhead(List<LinesAhead> lines, Schema schema) {
    List<Share> unread = new ArrayList<>();
    for (LinesAhead ahead : lines) {
      Key key = new Key(ahead.primary(), ahead.batchId());
      if (!shares.containsKey(key)) {
        Share share = new Share(ahead.lines(), schema, /* isAlone= */ false);
        share.lastRound = ahead.lastRound();
        shares.put(key, share);
        unread.add(share);
      }
    }
    if (shares.values().stream().noneMatch(share -> share.isAlone)) {
      startJobs(unread);
    }
  }

  /** Whether it has those that the proposal leaves out. */
  public boolean hasLinesOf(Proposal proposal, Schema schema) {
    return proposal.entries().stream()
        .filter(entry -> entry.lines() == null)
        .map(entry -> shares.get(new Key(proposal.attempt().epoch(), entry.batchId())))
        .allMatch(share -> share != null && share.schema.readsRequestsAs(schema));
  }

  /**
   * Gives {@code done} a batch for each of the first entries that have room, perhaps at once,
   * unless any other call comes first. An entry's own lines replace any others that are kept for
   * its batch.
   */
  public void read(Proposal proposal, Schema schema, Consumer<List<Batch>> done) {
    Epoch primary = proposal.attempt().epoch();
    dropIf((key, share) -> !key.primary.equals(primary) || !share.schema.readsRequestsAs(schema));
    List<Share> wanted = new ArrayList<>();
    for (Proposal.Entry entry : proposal.entries()) {
      Key key = new Key(primary, entry.batchId());
      Share share = shares.get(key);
      BatchShare proposed = entry.lines();
      if (share != null && proposed != null && !share.lines.hasLinesOf(proposed)) {
        share.drop();
        share = null;
      }
      if (share == null) {
        share = new Share(Objects.requireNonNull(proposed), schema, /* isAlone= */ false);
      } else if (share.isCrowdedOut()) {
        share = share.unread(/* alone= */ false);
      }
      shares.put(key, share);
      share.lastRound = proposal.round();
      wanted.add(share);
    }
    await(wanted, done);
  }

  private void await(List<Share> wanted, Consumer<List<Batch>> done) {
    waiter = new Waiter(wanted, done);
    startJobs(wanted.stream().filter(share -> !share.isBegun).toList());
    answerIfRead();
  }

  /**
   * Forgets the batches that a round has settled. Those that it held back are kept for the next.
   *
   * @param settled those of the attempt that was decided
   */
  public void endRound(Round round, Set<Long> settled) {
    waiter = null;
    dropIf(
        (key, share) ->
            settled.contains(key.batchId)
                || share.lastRound < round.number()
                || (share.lastRound == round.number()
                    && share.batch != null
                    && share.batch.refusal != null));
  }

  public void clear() {
    waiter = null;
    dropIf((_, _) -> true);
  }

  private void startJobs(List<Share> unread) {
    unread.forEach(share -> share.isBegun = true);
    for (int from = 0, to = 0; from < unread.size(); from = to) {
      for (long sizeBytes = 0; to < unread.size() && sizeBytes < JOB_BYTES; to++) {
        sizeBytes += unread.get(to).lines.ndjson().length;
      }
      List<Share> own = unread.subList(from, to);
      jobs.runOrDie(
          Lane.PARSE,
          List.of(),
          () -> own.stream().map(Share::parse).toList(),
          batches -> parsed(own, batches));
    }
  }

  private void parsed(List<Share> own, List<Optional<Batch>> batches) {
    for (int i = 0; i < own.size(); i++) {
      own.get(i).batch = batches.get(i).orElse(null);
    }
    answerIfRead();
  }

  private void answerIfRead() {
    Waiter waiting = waiter;
    if (waiting == null || waiting.shares.stream().anyMatch(share -> share.batch == null)) {
      return;
    }
    waiter = null;
    Share first = waiting.shares.getFirst();
    if (first.isCrowdedOut()) {
      shares.replaceAll((_, share) -> share.unread(share.equals(first)));
      await(shares.values().stream().filter(share -> share.isAlone).toList(), waiting.done);
    } else {
      waiting.done.accept(
          waiting.shares.stream()
              .takeWhile(share -> !share.isCrowdedOut())
              .map(share -> Objects.requireNonNull(share.batch))
              .toList());
    }
  }

  private void dropIf(BiPredicate<Key, Share> chosen) {
    shares.forEach(
        (key, share) -> {
          if (chosen.test(key, share)) {
            share.drop();
          }
        });
    shares.values().removeIf(share -> share.isDropped);
  }
}
