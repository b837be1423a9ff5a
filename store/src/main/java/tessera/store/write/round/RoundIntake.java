package tessera.store.write.round;

import static java.util.Objects.requireNonNullElseGet;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.BatchShare;
import tessera.index.listing.SplitBatch;
import tessera.store.file.Jobs;
import tessera.store.manifest.Manifest;
import tessera.store.round.Builders;
import tessera.store.write.Requester;
import tessera.store.write.WriteRequest;
import tessera.store.write.queue.Flusher;
import tessera.store.write.queue.PendingAnswers;
import tessera.store.write.queue.WriteQueue;

/**
 * Chooses a round's batches from the head of the queue. Those for a partition that has no builder
 * wait there for as long as a takeover needs, and others pass them.
 */
final class RoundIntake {
  /** Longer than a takeover, and shorter than a node waits for the primary's answer. */
  static final Duration HOLD = Duration.ofSeconds(4);

  /**
   * No further batch joins a round that has this much for one partition. A flush takes twice it.
   */
  private static final long FULL_BYTES = 8 << 20;

  private final Jobs jobs;
  private final WriteQueue queue;
  private final PendingAnswers answers;
  private final Builders builders;
  private final AheadSender ahead;

  /** The entries that have gone back into the queue, which keep their ids and their counts. */
  private final Map<WriteRequest, RoundEntry> returned = new HashMap<>();

  private long lastId;
  private long lastTurn;

  RoundIntake(Jobs jobs, WriteQueue queue, PendingAnswers answers, Builders builders) {
    this.jobs = jobs;
    this.queue = queue;
    this.answers = answers;
    this.builders = builders;
    this.ahead = new AheadSender(builders);
  }

  RoundEntry newEntry(WriteRequest request) {
    return new RoundEntry(++lastId, request);
  }

  /** Takes the request that is last in the queue. */
  void sendAhead(WriteRequest request, Manifest staged) {
    SplitBatch split = request.batch().split;
    if (split != null && queue.isAllPlain() && AheadSender.isWorthAMessage(split)) {
      ahead.send(List.of(request), this::newEntry, staged);
    }
  }

  /** Sends the smaller ones too, together. */
  void sendAllAhead(Manifest staged) {
    if (queue.isAllPlain()) {
      List<WriteRequest> untried =
          queue.all(WriteQueue.Plain.class).stream()
              .map(WriteQueue.Plain::request)
              .filter(request -> !returned.containsKey(request))
              .toList();
      ahead.send(untried, this::newEntry, staged);
    }
  }

  /** The batches for the round that follows this seq. */
  List<RoundEntry> take(long seq) {
    List<RoundEntry> taken = new ArrayList<>();
    List<RoundEntry> waiting = new ArrayList<>();
    HeldBatches held = new HeldBatches();
    HeldBatches unconfirmed = new HeldBatches();
    Load load = new Load(builders.all().size());
    boolean isTroubled = isTroubled();
    while (!load.isFull && queue.first() instanceof WriteQueue.Plain(WriteRequest request)) {
      queue.removeFirst();
      RoundEntry known = returned.remove(request);
      RoundEntry entry =
          known != null
              ? known
              : requireNonNullElseGet(ahead.remove(request), () -> newEntry(request));
      if (known == null) {
        entry.turn = ++lastTurn;
      }
      Refusal refusal = isTroubled || known != null ? refusalOf(entry) : null;
      boolean hasPlace = entry.place.claimAfter(seq);
      if (refusal != null) {
        answers.refuse(request, refusal.code(), refusal.detail());
      } else if (isTroubled && (lacksBuilder(entry) || held.block(entry.batch()))) {
        held.add(entry.batch());
        if (request.done() instanceof Requester requester) {
          requester.onHeld();
        }
        waiting.add(entry);
      } else if (!hasPlace || unconfirmed.block(entry.batch())) {
        entry.place.askClient(jobs.nanos());
        unconfirmed.add(entry.batch());
        waiting.add(entry);
      } else {
        taken.add(entry);
        entry.shares().forEach(load::add);
      }
    }
    if (!load.isFull) {
      // Any that are left were refused in the queue, or read again for another schema.
      returned.clear();
      ahead.clear();
    }
    putBack(waiting);
    return taken;
  }

  /** Gives entries their places back. They pass only batches that they share nothing with. */
  void putBack(List<RoundEntry> entries) {
    if (!entries.isEmpty() && !isTroubled()) {
      // The answers come while the round commits, so a deferred batch need not miss the next.
      entries.forEach(entry -> entry.place.askClient(jobs.nanos()));
    }
    // Those of a round go back behind any older ones that were left out of it.
    List<RoundEntry> all = new ArrayList<>(entries);
    while (queue.first() instanceof WriteQueue.Plain(WriteRequest first)
        && returned.containsKey(first)) {
      queue.removeFirst();
      all.add(returned.get(first));
    }
    all.sort(Comparator.comparingLong(entry -> entry.turn));
    for (RoundEntry entry : all.reversed()) {
      returned.put(entry.request, entry);
      queue.putBack(new WriteQueue.Plain(entry.request));
    }
  }

  /** Refuses the batches that have gone back into the queue. */
  void refuseReturned(String why) {
    queue.drain(
        entry -> {
          if (entry instanceof WriteQueue.Plain(WriteRequest request)
              && returned.remove(request) != null) {
            answers.refuse(request, UNAVAILABLE, why);
          } else {
            queue.add(entry);
          }
        });
  }

  private boolean isTroubled() {
    return builders.all().stream()
        .anyMatch(each -> !each.isAvailable() || each.report().mergesBehind());
  }

  boolean lacksBuilder(RoundEntry entry) {
    return entry.shares().stream()
        .anyMatch(share -> !builderOf(share).isAvailable() || mayEndBuilders(entry, share));
  }

  /** A batch goes on to one successor at most, in case it is what ended the first. */
  private boolean mayEndBuilders(RoundEntry entry, BatchShare share) {
    return entry.buildersLostBefore(share.partition(), builderOf(share).epoch()) > 1;
  }

  /** Why it should wait no longer, if so. */
  @Nullable Refusal refusalOf(RoundEntry entry) {
    if (entry.place.isAbandoned(jobs.nanos())) {
      return UNAVAILABLE.because(
          "the batch was held up, and its client was not seen waiting; it was not applied");
    }
    for (BatchShare share : entry.shares()) {
      Builders.Builder builder = builderOf(share);
      if (builder.report().isStalled()) {
        return UNAVAILABLE.because(stalled(share.partition()));
      } else if (isDown(builder)) {
        return UNAVAILABLE.because(
            "partition %d has no builder with a standby; the batch was not applied"
                .formatted(share.partition()));
      } else if (mayEndBuilders(entry, share)) {
        return UNAVAILABLE.because(
            "two builders of partition %d stopped while they had this batch; it was not applied"
                .formatted(share.partition()));
      } else if (builder.report().mergesBehind()) {
        return OVERLOADED.because("merges are behind");
      }
    }
    return null;
  }

  boolean avoidsSlowPartitions(WriteRequest request) {
    SplitBatch split = request.batch().split;
    return split != null
        && split.shares().stream().noneMatch(share -> builderOf(share).report().isSlow());
  }

  static String stalled(int partition) {
    return "partition %d takes too long to commit, as with a slow or full disk; the batch was not applied"
        .formatted(partition);
  }

  static boolean isDown(Builders.Builder builder) {
    return builder.report().isStalled() || builder.silence().compareTo(HOLD) > 0;
  }

  private Builders.Builder builderOf(BatchShare share) {
    return builders.all().get(share.partition());
  }

  /** What a round has for each partition. */
  private static final class Load {
    private final long[] lines;
    private final long[] bytes;
    boolean isFull;

    Load(int partitions) {
      lines = new long[partitions];
      bytes = new long[partitions];
    }

    void add(BatchShare share) {
      int partition = share.partition();
      lines[partition] += share.lineNumbers().length;
      bytes[partition] += share.ndjson().length;
      isFull |= lines[partition] >= Flusher.FULL_LINES || bytes[partition] >= FULL_BYTES;
    }
  }
}
