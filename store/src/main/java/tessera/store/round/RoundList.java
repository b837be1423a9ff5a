package tessera.store.round;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of rounds, in order. Each state of the primary's log has one, which is long
 * while a partition is away, so it shares its array with the list from which it was made.
 */
public final class RoundList extends AbstractList<Round> implements RandomAccess {
  /** Each place is written once. */
  private final Round[] shared;

  private final int from;
  private final int to;

  private RoundList(Round[] shared, int from, int to) {
    this.shared = shared;
    this.from = from;
    this.to = to;
  }

  public static RoundList copyOf(List<Round> rounds) {
    return rounds instanceof RoundList same
        ? same
        : new RoundList(rounds.toArray(Round[]::new), 0, rounds.size());
  }

  /** Only on the thread that owns the log. */
  public RoundList with(Round next) {
    if (to < shared.length && shared[to] == null) {
      shared[to] = next;
      return new RoundList(shared, from, to + 1);
    }
    Round[] larger = new Round[2 * size() + 1];
    System.arraycopy(shared, from, larger, 0, size());
    return new RoundList(larger, 0, size()).with(next);
  }

  /** Those with higher numbers. */
  public RoundList after(long number) {
    int first = from;
    while (first < to && shared[first].number() <= number) {
      first++;
    }
    RoundList rest = new RoundList(shared, first, to);
    // The array would keep the dropped rounds on the heap.
    return first > rest.size() ? copyOf(List.copyOf(rest)) : rest;
  }

  @Override
  public Round get(int index) {
    return shared[from + Objects.checkIndex(index, size())];
  }

  @Override
  public int size() {
    return to - from;
  }
}
