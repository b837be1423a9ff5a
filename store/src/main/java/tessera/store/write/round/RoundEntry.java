package tessera.store.write.round;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.BatchShare;
import tessera.store.id.Epoch;
import tessera.store.keys.Receipt;
import tessera.store.round.Verdict;
import tessera.store.write.Batch;
import tessera.store.write.WriteRequest;
import tessera.store.write.flush.Receipts;

/** A batch on its way through rounds, with what its partitions last said of it. */
final class RoundEntry {
  private record Silence(int partition, Epoch builder) {}

  final long id;
  final WriteRequest request;
  final QueuePlace place;

  /** The builders that fell silent while they had it, each time that one did. */
  private final List<Silence> silences = new ArrayList<>();

  private final List<Verdict> verdicts = new ArrayList<>();
  private boolean isSupposedRefused;

  /** Its place in the order of the queue, from when it is first taken. Its id may be earlier. */
  long turn;

  RoundEntry(long id, WriteRequest request) {
    this.id = id;
    this.request = request;
    this.place = new QueuePlace(request);
  }

  Batch batch() {
    return request.batch();
  }

  List<BatchShare> shares() {
    return batch().split == null ? List.of() : batch().split.shares();
  }

  boolean touches(int partition) {
    return shares().stream().anyMatch(share -> share.partition() == partition);
  }

  /** Whether it is likely enough that one of its partitions refuses what another accepts. */
  boolean mayNeedPasses() {
    return batch().split != null
        && shares().size() > 1
        && (batch().split.conditionalBytes() > 0 || batch().isBulk());
  }

  void noteSilent(int partition, Epoch builder) {
    silences.add(new Silence(partition, builder));
  }

  int silences() {
    return silences.size();
  }

  /** How many of a partition's builders before this one fell silent while they had it. */
  long buildersLostBefore(int partition, Epoch builder) {
    return silences.stream()
        .filter(each -> each.partition == partition && builder.isAfter(each.builder))
        .distinct()
        .count();
  }

  /** Forgets all verdicts, which were for another round. */
  void beginRound() {
    verdicts.clear();
    isSupposedRefused = false;
  }

  /** Supposes what the last pass found. A batch in one partition needs no supposition. */
  void beginPass() {
    if (!verdicts.isEmpty()) {
      isSupposedRefused = verdicts.size() > 1 && refusal() != null;
      verdicts.clear();
    }
  }

  boolean isSupposedRefused() {
    return isSupposedRefused || batch().isDryRun();
  }

  void count(Verdict verdict) {
    verdicts.add(verdict);
  }

  /** Adds what no one partition can know: whether its filters select too much in all. */
  void endPass() {
    if (isAcceptedBulk()) {
      batch()
          .limits
          .objectionTo(receipt(0).matched())
          .ifPresent(excess -> count(Verdict.Refused.of(excess)));
    }
  }

  private boolean isAcceptedBulk() {
    return batch().isBulk()
        && !verdicts.isEmpty()
        && verdicts.stream().allMatch(Verdict.Accepted.class::isInstance);
  }

  boolean needsBuild() {
    return all(Verdict.Deferred.class).anyMatch(Verdict.Deferred::needsBuild);
  }

  /** Whether some partition had no room or time to judge it. */
  boolean isDeferred() {
    return all(Verdict.Deferred.class).findAny().isPresent()
        && !(batch().isBulk() && isRefusedForTheRound());
  }

  /** Whether every partition applied it if all accept it, and none did otherwise. */
  boolean isSettled() {
    if (batch().isDryRun()) {
      // A builder supposes nothing of a batch with a filter, so that leaves the round once judged.
      return !batch().isBulk();
    }
    long accepting = all(Verdict.Accepted.class).count();
    return accepting == verdicts.size() ? !isSupposedRefused : isSupposedRefused || accepting == 0;
  }

  /** Whether it is judged no further. Room comes and goes, so the passes might never settle. */
  boolean isRefusedForTheRound() {
    return batch().refusal != null
        || (batch().isDryRun() && isAcceptedBulk())
        || all(Verdict.Refused.class).anyMatch(this::stands);
  }

  /** A batch with a filter is alone in its round, so no other pass could judge it otherwise. */
  private boolean stands(Verdict.Refused refused) {
    return batch().isBulk()
        || refused.isInvalid()
        || refused.code().retryable()
        || refused.line() == Verdict.Refused.AFTER_ALL_LINES;
  }

  @Nullable Refusal refusal() {
    if (batch().refusal != null) {
      return batch().refusal;
    }
    // Beside a refusal that ends its judging, one for what the listings hold may yet be false.
    boolean isCutShort = isRefusedForTheRound();
    return all(Verdict.Refused.class)
        .filter(each -> !isCutShort || stands(each))
        .min(Verdict.Refused.ORDER)
        .map(first -> first.code().because(first.detail()))
        .orElse(null);
  }

  /** Of one that every partition has accepted. */
  Receipt receipt(long seq) {
    return Receipts.of(batch(), seq, all(Verdict.Accepted.class).toList());
  }

  private <T extends Verdict> Stream<T> all(Class<T> kind) {
    return verdicts.stream().filter(kind::isInstance).map(kind::cast);
  }
}
