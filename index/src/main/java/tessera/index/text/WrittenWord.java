package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A run of letters and digits in a text, which can be shown to a shopper as the index's words
 * cannot. A number such as 5.5 or 1/2 is not cut.
 *
 * @param folded without its case, accents and apostrophes, but with its plural
 */
public record WrittenWord(int start, int end, String text, String folded) {
  private static final Pattern RUN =
      Pattern.compile("[\\p{L}\\p{N}](?:[\\p{L}\\p{M}\\p{N}'’]*[\\p{L}\\p{M}\\p{N}])?");
  private static final String IN_NUMBERS = ".,/";
  private static final Pattern WORD =
      Pattern.compile(RUN + "(?:(?<=\\d)[" + IN_NUMBERS + "](?=\\d)" + RUN + ")*+");

  public static List<WrittenWord> allIn(String text, Function<String, List<String>> tokenizer) {
    List<WrittenWord> words = new ArrayList<>();
    for (Matcher found = WORD.matcher(text); found.find(); ) {
      String word = found.group();
      String small = word.toLowerCase(Locale.ROOT);
      if (small.length() <= WordSplitter.MAX_WORD_CHARS) {
        boolean isPlain = Folding.isAscii(word) && Ascii.areLetters(small);
        String folded = isPlain ? small : fold(word, tokenizer);
        words.add(new WrittenWord(found.start(), found.end(), small, folded));
      }
    }
    words.removeIf(word -> word.folded.isEmpty());
    return words;
  }

  private static String fold(String word, Function<String, List<String>> tokenizer) {
    StringBuilder folded = new StringBuilder();
    for (int start = 0, end = 0; end <= word.length(); end++) {
      if (end == word.length() || IN_NUMBERS.indexOf(word.charAt(end)) >= 0) {
        tokenizer.apply(word.substring(start, end)).forEach(folded::append);
        start = Math.min(end + 1, word.length());
        folded.append(word, end, start);
      }
    }
    return folded.toString();
  }
}
