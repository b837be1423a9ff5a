package tessera.store.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.Log;
import tessera.store.log.LogRecord;
import tessera.store.round.Round;
import tessera.store.round.RoundHistory;
import tessera.store.round.RoundsEnd;
import tessera.store.round.SharedState;

/** What one log of a partitioned cluster says of its rounds. For use at once, on the loop. */
public final class RoundReader {
  /** Partitions that were at work together are a round or two apart. */
  private static final int MOST_RECORDS_BACK = 64;

  private final Manifest committed;
  private final Log log;
  private final Function<LogPosition, LogRecord> records;

  /** {@code records} may throw {@link tessera.index.io.CorruptDataException}. */
  public RoundReader(ManifestLog manifestLog, Function<LogPosition, LogRecord> records) {
    this.committed = manifestLog.committed();
    this.log = manifestLog.log();
    this.records = records;
  }

  /** The committed one. */
  public SharedState sharedState() {
    return committed.sharedState();
  }

  /** It reads no record. */
  public RoundHistory committed() {
    return committed.rounds();
  }

  /** With those that are not known to be committed. It has no keys, so that it can be sent. */
  public RoundHistory logged() {
    EpochHistory history = committed.history();
    List<Round> recent = new ArrayList<>();
    committed.log().untrimmed().forEach(round -> recent.add(round.withKeys(null)));
    RoundsEnd end = committed.roundsEnd();
    for (LogPosition at = committed.position().next();
        !at.isAfter(log.last().position());
        at = at.next()) {
      switch (records.apply(at).edit()) {
        case Edit.EndsRound ending -> {
          history = history.with(ending.round());
          recent.add(ending.round());
          end = RoundsEnd.of(ending.round());
        }
        case Edit.Prepare prepare ->
            end = new RoundsEnd(end.round(), end.epoch(), end.seq(), prepare.attempt());
        case Edit.Ancestors _ ->
            end = new RoundsEnd(end.round(), end.epoch(), end.seq() + 1, end.prepared());
        case Edit.Align(SharedState state) -> {
          history = history.alignedTo(state);
          recent.clear();
          end = new RoundsEnd(state.round(), history.lastRoundEpoch(), state.seq(), null);
        }
        default -> {}
      }
    }
    return new RoundHistory(history.roundTerms(), List.copyOf(recent), end);
  }

  /** Adds to either of those the last rounds that a partition has committed and still retains. */
  public RoundHistory withPublished(RoundHistory history) {
    List<Round> recent = new ArrayList<>(history.recent());
    long last = committed.position().value();
    for (long at = last;
        at > Math.max(log.retainedAfter().value(), last - MOST_RECORDS_BACK);
        at--) {
      if (records.apply(new LogPosition(at)).edit() instanceof Edit.Publish(Round round, _, _)) {
        long seq = recent.isEmpty() ? history.end().seq() : recent.getFirst().firstSeq() - 1;
        if (round.lastSeq() != seq) {
          // An ALIGN lies between them.
          break;
        }
        recent.addFirst(round);
      }
    }
    return new RoundHistory(history.terms(), List.copyOf(recent), history.end());
  }
}
