package tessera.index.text;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A run of letters and digits in a text, which can be shown to a shopper as the index's words
 * cannot.
 *
 * @param folded without its case, accents and apostrophes, but with its plural
 */
public record WrittenWord(int start, int end, String text, String folded) {
  private static final Pattern WORD =
      Pattern.compile("[\\p{L}\\p{N}](?:[\\p{L}\\p{M}\\p{N}'’]*[\\p{L}\\p{M}\\p{N}])?");

  public static List<WrittenWord> allIn(String text) {
    return WORD.matcher(text)
        .results()
        .map(
            word ->
                new WrittenWord(
                    word.start(),
                    word.end(),
                    word.group().toLowerCase(Locale.ROOT),
                    String.join("", Tokens.of(word.group()))))
        .filter(word -> !word.folded.isEmpty() && word.text.length() <= WordSplitter.MAX_WORD_CHARS)
        .toList();
  }
}
