package tessera.verify.oracle;

import java.util.Comparator;
import java.util.List;

/** How well a listing has a query's words. The least is the best match. */
record Nearness(int wordsLacked, boolean typo, int outsideHeadline, int lettersLacked) {
  static final Nearness PERFECT = new Nearness(0, false, 0, 0);

  static final Comparator<Nearness> BEST_FIRST =
      Comparator.comparingInt(Nearness::wordsLacked)
          .thenComparing(Nearness::typo)
          .thenComparingInt(Nearness::outsideHeadline)
          .thenComparingInt(Nearness::lettersLacked);

  /** Takes the listing's terms in searched fields, and in headline fields. */
  static Nearness of(List<Wanted> words, List<Term> searched, List<Term> headline) {
    List<Wanted> held = words.stream().filter(word -> word.isIn(searched)).toList();
    boolean typo = !held.stream().allMatch(word -> word.isExactlyIn(searched));
    if (held.size() == words.size() && !typo) {
      boolean inHeadline = words.stream().allMatch(word -> word.isExactlyIn(headline));
      return new Nearness(0, false, inHeadline ? 0 : 1, 0);
    }
    return new Nearness(
        words.size() - held.size(),
        typo,
        (int) held.stream().filter(word -> !word.isIn(headline)).count(),
        letters(words) - letters(held));
  }

  private static int letters(List<Wanted> words) {
    return words.stream().mapToInt(word -> word.letters).sum();
  }
}
