package tessera.store.write.round;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.store.config.Config;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.KeyRunWriter;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.log.SeqJump;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Attempt;
import tessera.store.round.Builders;
import tessera.store.round.Round;
import tessera.store.round.RoundMark;

/** The rounds in the primary's log: it adds them, trims them, and says when there are too many. */
public final class RoundLog {
  private final LogTail tail;
  private final Builders builders;
  private final LongSupplier servedMillis;
  private long attempts;

  RoundLog(LogTail tail, Builders builders, LongSupplier servedMillis) {
    this.tail = tail;
    this.builders = builders;
    this.servedMillis = servedMillis;
  }

  public Attempt newAttempt() {
    attempts++;
    return lastAttempt();
  }

  Attempt lastAttempt() {
    return new Attempt(tail.staged().id().epoch(), attempts);
  }

  /** Whether every round that is logged is committed, so that builders may judge on top of it. */
  public boolean isCommitted() {
    return tail.committed().round() == tail.staged().round();
  }

  /** Whether no partition trails by so much that writes must stop. */
  boolean isWindowOpen() {
    List<Round> untrimmed = tail.staged().log().untrimmed();
    int lacked = (int) (tail.staged().round() - publishedEverywhere());
    List<Round> unpublished = untrimmed.subList(untrimmed.size() - lacked, untrimmed.size());
    return RoundWindow.isOpen(unpublished, tail.staged().config(), servedMillis.getAsLong());
  }

  /** Where an empty round ends. The first after a forced recovery passes all seqs given up. */
  long endOfEmptyRound() {
    return endOfEmptyRound(tail.staged().lineage().tokenEpoch(tail.staged().id().epoch()));
  }

  private long endOfEmptyRound(Epoch epoch) {
    Manifest staged = tail.staged();
    return SeqJump.isForcedBetween(staged.history().lastRoundEpoch(), epoch)
        ? SeqJump.BY_EPOCH.openingSeq(epoch, staged.seq())
        : staged.seq();
  }

  /** Logs the next round, or throws {@link tessera.store.env.DiskFullException}. */
  void decide(
      Attempt attempt,
      List<Integer> prepared,
      long lastSeq,
      SortedMap<IdempotencyKey, Receipt> receipts) {
    List<byte[]> runs =
        receipts.isEmpty()
            ? List.of()
            : List.of(KeyRunWriter.build(receipts, servedMillis.getAsLong()));
    Optional<Part> keys =
        runs.stream().findAny().map(run -> Part.inline(tail.newPartId(PartId.Kind.KEYS), run));
    tail.append(next(attempt, prepared, lastSeq, null, keys), runs);
  }

  /** A round that sets the configuration. It has no lines, and so needs no votes. */
  Edit configure(Config config, Optional<Part> keys) {
    Manifest staged = tail.staged();
    long lastSeq = staged.seq() + (config.takesSeqAfter(staged.config()) ? 1 : 0);
    return next(newAttempt(), List.of(), lastSeq, config, keys);
  }

  /** A round that changes the cluster's role. */
  public Edit turn(Lineage lineage) {
    Manifest staged = tail.staged();
    Epoch epoch = lineage.tokenEpoch(staged.id().epoch());
    Round round =
        round(newAttempt(), List.of(), endOfEmptyRound(epoch), servedMillis.getAsLong(), null);
    return new Edit.Decide(
        round.withMark(new RoundMark(epoch, false, lineage)),
        Optional.empty(),
        publishedEverywhere());
  }

  /**
   * A round that takes every group to the end of one of the source's. The round before it is kept,
   * since after an image the epochs may no longer show that a partition which has that is in line.
   */
  public Edit decideCopy(Attempt attempt, Epoch tokenEpoch, long lastSeq, Edit.Copy own) {
    Manifest staged = tail.staged();
    List<Integer> all = IntStream.range(0, builders.all().size()).boxed().toList();
    Round round = round(attempt, all, lastSeq, staged.servedMillis(), null);
    return new Edit.DecideCopy(
        round.withMark(new RoundMark(tokenEpoch, true, null)),
        own,
        Math.max(0, publishedEverywhere() - 1));
  }

  private Edit next(
      Attempt attempt,
      List<Integer> prepared,
      long lastSeq,
      @Nullable Config config,
      Optional<Part> keys) {
    Lineage lineage = tail.staged().lineage();
    RoundMark mark =
        lineage.epochOffset() == 0
            ? null
            : new RoundMark(lineage.tokenEpoch(attempt.epoch()), false, null);
    Round round = round(attempt, prepared, lastSeq, servedMillis.getAsLong(), config);
    return new Edit.Decide(round.withMark(mark), keys, publishedEverywhere());
  }

  private Round round(
      Attempt attempt, List<Integer> prepared, long lastSeq, long millis, @Nullable Config config) {
    Manifest staged = tail.staged();
    return new Round(
        staged.round() + 1, attempt, staged.seq() + 1, lastSeq, millis, prepared, config);
  }

  private long publishedEverywhere() {
    long trimmed = tail.staged().round() - tail.staged().log().untrimmed().size();
    long reported =
        builders.all().stream().mapToLong(Builders.Builder::publishedRound).min().orElseThrow();
    return Math.max(trimmed, reported);
  }
}
