package tessera.store.write.round;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.store.config.Config;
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

/** The rounds in the primary's log: it adds them, trims them, and says when there are too many. */
final class RoundLog {
  private final LogTail tail;
  private final Builders builders;
  private final LongSupplier servedMillis;
  private long attempts;

  RoundLog(LogTail tail, Builders builders, LongSupplier servedMillis) {
    this.tail = tail;
    this.builders = builders;
    this.servedMillis = servedMillis;
  }

  Attempt newAttempt() {
    attempts++;
    return lastAttempt();
  }

  Attempt lastAttempt() {
    return new Attempt(tail.staged().id().epoch(), attempts);
  }

  /** Whether every round that is logged is committed, so that builders may judge on top of it. */
  boolean isCommitted() {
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
    Manifest staged = tail.staged();
    return SeqJump.isForcedBetween(staged.history().lastRoundEpoch(), staged.id().epoch())
        ? SeqJump.BY_EPOCH.openingSeq(staged.id().epoch(), staged.seq())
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

  private Edit next(
      Attempt attempt,
      List<Integer> prepared,
      long lastSeq,
      @Nullable Config config,
      Optional<Part> keys) {
    Manifest staged = tail.staged();
    Round round =
        new Round(
            staged.round() + 1,
            attempt,
            staged.seq() + 1,
            lastSeq,
            servedMillis.getAsLong(),
            prepared,
            config);
    return new Edit.Decide(round, keys, publishedEverywhere());
  }

  private long publishedEverywhere() {
    long trimmed = tail.staged().round() - tail.staged().log().untrimmed().size();
    long reported =
        builders.all().stream().mapToLong(Builders.Builder::publishedRound).min().orElseThrow();
    return Math.max(trimmed, reported);
  }
}
