package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * The parts of a model's name in a listing. Only a word with a capital counts as one. The others
 * that mix letters and digits are mostly hashes and references, whose parts nobody types.
 */
final class ModelNames {
  static final int MIN_NAME_LETTERS = 3;
  private static final int MAX_NUMBER_DIGITS = 4;
  private static final int MIN_PART_CHARS = 4;
  private static final int MAX_CODE_CHARS = 20;

  private ModelNames() {}

  /** Takes text with its capitals. */
  static void addParts(TextPassage passage, Consumer<String> words) {
    String text = passage.text;
    for (int from = 0, to; from < text.length(); from = to + 1) {
      boolean capital = false;
      boolean digit = false;
      for (to = from; to < text.length() && Character.isLetterOrDigit(text.charAt(to)); to++) {
        capital |= text.charAt(to) >= 'A' && text.charAt(to) <= 'Z';
        digit |= Ascii.isDigit(text.charAt(to));
      }
      if (capital && digit && to - from <= MAX_CODE_CHARS) {
        passage.point(from, to);
        addPartsOf(text.substring(from, to), words);
      }
    }
  }

  private static void addPartsOf(String name, Consumer<String> words) {
    if (!Folding.isAscii(name)) {
      return;
    }
    List<String> runs = runsOf(name.toLowerCase(Locale.ROOT));
    // A name, its number and perhaps a variant: iPhone13, Pixel8Pro.
    if (runs.size() <= 3
        && !Ascii.isDigitAt(name, 0)
        && runs.get(0).length() >= MIN_NAME_LETTERS
        && runs.get(1).length() <= MAX_NUMBER_DIGITS) {
      runs.forEach(run -> words.accept(Plurals.fold(run)));
    }
    // A code is remembered by a series within it, or by its end: the T554 of WW90T554DAW.
    for (int first = 0; first + 1 < runs.size(); first++) {
      addPart(runs.get(first) + runs.get(first + 1), words);
      if (first > 0 && first + 2 < runs.size()) {
        addPart(String.join("", runs.subList(first, runs.size())), words);
      }
    }
  }

  private static void addPart(String part, Consumer<String> words) {
    if (part.length() >= MIN_PART_CHARS) {
      words.accept(Plurals.fold(part));
    }
  }

  /** Its runs of letters and of digits. */
  private static List<String> runsOf(String name) {
    List<String> runs = new ArrayList<>();
    for (int start = 0, at = 1; at <= name.length(); at++) {
      if (at == name.length() || Ascii.isDigitAt(name, at) != Ascii.isDigitAt(name, start)) {
        runs.add(name.substring(start, at));
        start = at;
      }
    }
    return runs;
  }
}
