package tessera.store.round;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tessera.store.id.Epoch;

/**
 * The rounds of one log, with which another group's log can be compared. A number alone names no
 * round: a primary that lacks one gives its number to another.
 *
 * @param recent the last rounds, as far back as they are at hand
 */
public record RoundHistory(List<RoundTerm> terms, List<Round> recent, RoundsEnd end) {
  public static final Comparator<RoundHistory> BY_LAST_ROUND =
      Comparator.comparing(RoundHistory::lastEpoch)
          .thenComparingLong(history -> history.end().round())
          .thenComparingLong(history -> history.end().seq());

  public Epoch lastEpoch() {
    return terms.isEmpty() ? Epoch.NONE : terms.getLast().epoch();
  }

  /** Whether it has the very round with which another log ends, and so all before that. */
  public boolean has(RoundsEnd other) {
    long behind = end.round() - other.round();
    if (behind < 0 || other.seq() > seqBeforeLast((int) Math.min(behind, recent.size()))) {
      return false;
    }
    if (behind < recent.size()) {
      Round own = recent.get(recent.size() - 1 - (int) behind);
      return other.isOf(own.epoch()) && own.lastSeq() <= other.seq();
    }
    return behind == 0
        ? other.isOf(lastEpoch())
        : other.round() == 0 || IntStream.range(0, terms.size()).anyMatch(i -> endsIn(i, other));
  }

  /** Whether a partition with that log lacks nothing but what the recent rounds would give it. */
  public boolean canBringLevel(RoundsEnd other, int partition) {
    return has(other)
        && other.round() + roundsFor(other, partition).size() == end.round()
        // A restored cluster has its listings before its first round.
        && (end.round() > 0 || other.seq() == end.seq());
  }

  /** Those of the rounds that a partition with that log lacks, and could publish. */
  public List<Round> roundsFor(RoundsEnd other, int partition) {
    long behind = end.round() - other.round();
    if (!has(other) || behind > recent.size() || other.seq() != seqBeforeLast((int) behind)) {
      return List.of();
    }
    return recent.stream()
        .skip(recent.size() - behind)
        .takeWhile(
            round ->
                !round.prepared().contains(partition) || round.attempt().equals(other.prepared()))
        .toList();
  }

  /** The last seq up to which the two have the same writes. */
  public long lastSeqSharedWith(RoundHistory other) {

    int same = 0;
    while (same < Math.min(terms.size(), other.terms.size())
        && terms.get(same).equals(other.terms.get(same))) {
      same++;
    }
    return Math.min(seqBeforeTerm(same), other.seqBeforeTerm(same));
  }

  private boolean endsIn(int term, RoundsEnd other) {
    return other.isOf(terms.get(term).epoch()) && other.seq() <= seqBeforeTerm(term + 1);
  }

  private long seqBeforeTerm(int term) {
    return term < terms.size() ? terms.get(term).firstSeq() - 1 : end.seq();
  }

  private long seqBeforeLast(int rounds) {
    return rounds == 0 ? end.seq() : recent.get(recent.size() - rounds).firstSeq() - 1;
  }
}
