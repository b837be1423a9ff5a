package tessera.verify.oracle;

import java.util.Comparator;
import java.util.List;

/** How well a listing has a query's words. The least is the best match. */
record Nearness(
    int wordsLacked,
    boolean typo,
    int outsideHeadline,
    int lettersLacked,
    boolean whole,
    boolean allInHeadline) {
  static final Nearness PERFECT = new Nearness(0, false, 0, 0, false, false);

  /** That of a listing that matches only because {@code also} names it. */
  static final Nearness NAMED = new Nearness(Integer.MAX_VALUE, false, 0, 0, false, false);

  static final Comparator<Nearness> BEST_FIRST =
      Comparator.comparingInt(Nearness::wordsLacked)
          .thenComparing(Nearness::typo)
          .thenComparingInt(Nearness::outsideHeadline)
          .thenComparingInt(Nearness::lettersLacked)
          .thenComparing(nearness -> !nearness.whole);

  /**
   * Takes the query's words, the phrases that count as each of its whole words, and the listing's
   * searched and headline terms.
   */
  static Nearness of(
      List<Wanted> words,
      List<List<List<Term>>> wholeWords,
      List<Term> searched,
      List<Term> headline) {
    List<Wanted> held = words.stream().filter(word -> word.isIn(searched)).toList();
    boolean typo = !held.stream().allMatch(word -> word.isExactlyIn(searched));
    boolean allInHeadline = words.stream().allMatch(word -> word.isIn(headline));
    if (held.size() == words.size() && !typo) {
      boolean inHeadline = words.stream().allMatch(word -> word.isExactlyIn(headline));
      boolean whole =
          inHeadline
              && !wholeWords.isEmpty()
              && wholeWords.stream()
                  .allMatch(phrases -> phrases.stream().anyMatch(headline::containsAll));
      return new Nearness(0, false, inHeadline ? 0 : 1, 0, whole, allInHeadline);
    }
    return new Nearness(
        words.size() - held.size(),
        typo,
        (int) held.stream().filter(word -> !word.isIn(headline)).count(),
        letters(words) - letters(held),
        false,
        allInHeadline);
  }

  boolean fellBack() {
    return wordsLacked > 0 && !equals(NAMED);
  }

  private static int letters(List<Wanted> words) {
    return words.stream().mapToInt(word -> word.letters).sum();
  }
}
