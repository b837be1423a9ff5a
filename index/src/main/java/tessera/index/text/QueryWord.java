package tessera.index.text;

import java.util.List;

/**
 * One word of a query, in its place.
 *
 * @param word what a listing must have for it
 * @param typed the same before its plural was folded
 * @param spelt false for an emoji or a pair of characters of an unspaced script, which have no
 *     spelling to finish or to get wrong
 */
public record QueryWord(String word, String typed, boolean spelt) {
  public static final int ONE_TYPO_FROM_LETTERS = 5;
  private static final int TWO_TYPOS_FROM_LETTERS = 9;
  private static final int MAX_LETTERS_WITH_TYPOS = 40;

  /** Takes a word that is folded but for its plural. */
  static QueryWord of(String typed) {
    return new QueryWord(Plurals.fold(typed), typed, true);
  }

  static boolean haveForms(List<QueryWord> words, List<String> forms) {
    boolean areEqual = words.size() == forms.size();
    for (int i = 0; areEqual && i < words.size(); i++) {
      areEqual = words.get(i).word.equals(forms.get(i));
    }
    return areEqual;
  }

  /** How many edits may separate it from the word that was meant: 0, 1 or 2. */
  public int maxTypos() {
    int letters = typed.length();
    if (!spelt
        || letters < ONE_TYPO_FROM_LETTERS
        || letters > MAX_LETTERS_WITH_TYPOS
        || Alphabets.of(typed).isEmpty()) {
      return 0;
    }
    return letters < TWO_TYPOS_FROM_LETTERS ? 1 : 2;
  }

  /**
   * Whether one edit is allowed if no listing has the word. Right words of four letters have too
   * many neighbours for that.
   */
  public boolean mayHaveTypoIfUnknown() {
    return maxTypos() > 0
        || (spelt && typed.length() == ONE_TYPO_FROM_LETTERS - 1 && !Alphabets.of(typed).isEmpty());
  }
}
