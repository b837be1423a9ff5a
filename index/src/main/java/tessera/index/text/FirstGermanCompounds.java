package tessera.index.text;

import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parts of German compounds as version 2 stores them. See {@link CompoundWord}. */
final class FirstGermanCompounds {
  private static final int MIN_PART_LETTERS = 4;
  private static final int MIN_FIRST_LETTERS = 3;
  private static final int MAX_LETTERS = 40;

  /** Any other three letters would be found in too many words. */
  private static final Set<String> SHORT_WORDS =
      Set.of("uhr", "hut", "rad", "tür", "bad", "tee", "set", "box", "eis", "gas", "öl");

  private static final Pattern START =
      Pattern.compile(
          "(?:sch[lmnrw]?|s[pt]r?|pf[lr]?|[bfgk][lr]|[dpt]r|pl|kn|zw|ch|qu|[b-df-hj-np-tvwz])"
              + "[aeiouyäöü]");

  /** Most cuts before a vowel are inside a word, so only these starts are tried. */
  private static final Pattern VOWEL_START =
      Pattern.compile("a[bnu]|arm|ei[mns]|[oö][fl]|ord|uhr|un?ter|um");

  private static final Pattern END =
      Pattern.compile("[aeiouyäöü](?:[lmnrh]?(?:sch|ch|ck|pf|tz|ss|ff|tt|[b-z])?t?s?)$");

  /** These end adjectives, as in "praktisch", which has no "Tisch". */
  private static final Pattern ADJECTIVE =
      Pattern.compile("\\p{Ll}.*(?:isch|lich|ig)(?:e[mnrs]?)?");

  private FirstGermanCompounds() {}

  static void addParts(String written, Consumer<String> parts) {
    String word = written.toLowerCase(Locale.ROOT);
    if (word.length() > MAX_LETTERS || ADJECTIVE.matcher(written).matches()) {
      return;
    }
    Matcher start = START.matcher(word);
    Matcher vowelStart = VOWEL_START.matcher(word);
    for (int cut = MIN_FIRST_LETTERS; cut < word.length() - 1; cut++) {
      String first = word.substring(0, cut);
      String last = word.substring(cut);
      if (isLongEnough(last)
          && (start.region(cut, word.length()).lookingAt()
              || vowelStart.region(cut, word.length()).lookingAt()
              || SHORT_WORDS.contains(last))
          && END.matcher(first.replace("ß", "ss")).find()) {
        parts.accept(last);
        // An s may only link the two, as in "Arbeitsschuh".
        String unlinked = first.replaceFirst("(?<=ung|heit|keit|ion|beit|tag|icht)s$", "");
        if (isLongEnough(unlinked)) {
          parts.accept(unlinked);
        }
      }
    }
  }

  private static boolean isLongEnough(String part) {
    return part.length() >= MIN_PART_LETTERS || SHORT_WORDS.contains(part);
  }
}
