package tessera.index.text;

import static tessera.index.text.Synonyms.MIN_START_LETTERS;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import tessera.index.SearchContext;

/** Finds the phrases that some part of a query equals but for its spelling. Immutable. */
final class LatticeIndex {
  /** How far a phrase has been matched is one bit of a long. */
  static final int MAX_UNITS = Long.SIZE - 1;

  // A packed edge is EDGE, its first unit, its word, END and its end. No word has these two.
  private static final char EDGE = '\0';
  private static final char END = '\1';
  private static final char FIRST_UNIT = '\2';

  /** Takes a range of a query's units, and a phrase that they are all of, or the start of. */
  interface Matches {
    void accept(int from, int to, int phrase, boolean isStart);
  }

  private final List<String> phrases;

  /**
   * Sorted. Each has a phrase's number, and above it the hash of a word that the phrase may begin
   * with, or of that word's first letters.
   */
  private final long[] beginnings;

  /** Takes what {@link #pack} gave. */
  LatticeIndex(Collection<String> packed) {
    phrases = new PackedStrings(packed);
    LongStream.Builder all = LongStream.builder();
    String opening = "" + EDGE + FIRST_UNIT;
    for (int number = 0; number < phrases.size(); number++) {
      String edges = phrases.get(number);
      for (int at = edges.indexOf(opening); at >= 0; at = edges.indexOf(opening, at + 1)) {
        String word = edges.substring(at + opening.length(), edges.indexOf(END, at));
        all.add(keyOf(word) | number);
        if (word.length() >= MIN_START_LETTERS) {
          all.add(keyOfStart(word) | number);
        }
      }
    }
    beginnings = all.build().sorted().toArray();
  }

  static String pack(SpellingLattice phrase) {
    StringBuilder packed = new StringBuilder();
    for (int unit = 0; unit < phrase.size(); unit++) {
      for (SpellingLattice.Edge edge : phrase.edgesFrom(unit)) {
        packed.append(EDGE).append((char) (FIRST_UNIT + unit)).append(edge.word());
        packed.append(END).append((char) (FIRST_UNIT + edge.to()));
      }
    }
    return packed.toString();
  }

  /**
   * @param counts says which of the query's words may be used
   */
  void find(
      SpellingLattice query, Predicate<String> counts, Matches matches, SearchContext context) {
    long[] reached = new long[query.size() + 1];
    for (int from = 0; from < query.size(); from++) {
      for (int phrase : thatMayBeginWith(query.edgesFrom(from))) {
        context.check();
        walk(query, counts, from, phrase, reached, matches);
      }
    }
  }

  private Set<Integer> thatMayBeginWith(List<SpellingLattice.Edge> edges) {
    Set<Integer> found = new TreeSet<>();
    for (SpellingLattice.Edge edge : edges) {
      if (!edge.isStart() || edge.word().length() >= MIN_START_LETTERS) {
        long key = edge.isStart() ? keyOfStart(edge.word()) : keyOf(edge.word());
        // No phrase has the number -1, so this is never found.
        int at = -Arrays.binarySearch(beginnings, key - 1) - 1;
        for (; at < beginnings.length && (beginnings[at] ^ key) >>> Integer.SIZE == 0; at++) {
          found.add((int) beginnings[at]);
        }
      }
    }
    return found;
  }

  /**
   * @param reached for each unit of the query, the phrase's units that a common path leads to. It
   *     is all zeros before and after.
   */
  private void walk(
      SpellingLattice query,
      Predicate<String> counts,
      int from,
      int phrase,
      long[] reached,
      Matches matches) {
    String edges = phrases.get(phrase);
    int size = edges.charAt(edges.length() - 1) - FIRST_UNIT;
    reached[from] = 1;
    for (int unit = from, last = from; unit <= last; unit++) {
      long own = reached[unit];
      reached[unit] = 0;
      if (own >>> size != 0) {
        matches.accept(from, unit, phrase, false);
      }
      for (; own != 0 && unit < query.size(); own &= own - 1) {
        char place = (char) (FIRST_UNIT + Long.numberOfTrailingZeros(own));
        for (SpellingLattice.Edge edge : query.edgesFrom(unit)) {
          if (!counts.test(edge.word())) {
            continue;
          }
          String word = edge.word();
          for (int at = edges.indexOf(EDGE); at >= 0; at = edges.indexOf(EDGE, at + 1)) {
            int end = at + 2 + word.length();
            if (edges.charAt(at + 1) != place
                || !edges.startsWith(word, at + 2)
                || !(edge.isStart() || edges.charAt(end) == END)) {
              continue;
            }
            if (!edge.isStart()) {
              reached[edge.to()] |= 1L << (edges.charAt(end + 1) - FIRST_UNIT);
              last = Math.max(last, edge.to());
            } else if (query.lettersBetween(from, unit) + edge.word().length()
                >= MIN_START_LETTERS) {
              matches.accept(from, edge.to(), phrase, true);
            }
          }
        }
      }
    }
  }

  private static long keyOfStart(String word) {
    return keyOf(word.substring(0, MIN_START_LETTERS) + END);
  }

  private static long keyOf(String word) {
    return (long) (word.hashCode() & Integer.MAX_VALUE) << Integer.SIZE;
  }
}
