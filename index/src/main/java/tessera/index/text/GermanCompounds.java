package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The words that a German compound may be made of: "Leder" and "Jacke" in "Lederjacke".
 *
 * <p>Lucene's decompounders need a dictionary or a hyphenation grammar, and it ships neither. So a
 * word is cut wherever German spelling lets one word end and another begin. The wrong cuts give
 * parts that are seldom words, and so seldom asked for.
 */
final class GermanCompounds {
  private static final int MIN_PART_LETTERS = 4;
  private static final int MIN_FIRST_LETTERS = 3;
  private static final int MAX_LETTERS = 40;

  /** Any other three letters would be found in too many words. */
  private static final Set<String> SHORT_WORDS =
      Set.of(
          "uhr", "hut", "rad", "tür", "tuer", "bad", "tee", "set", "box", "eis", "gas", "öl",
          "oel");

  /**
   * Most cuts before a vowel are inside a word ("Bettd-ecke"). So one is made only before the
   * starts listed here, or after letters that seldom start a syllable.
   */
  private static final Pattern START =
      Pattern.compile(
          "(?:sch[lmnrw]?|s[ptkc]r?|pf[lr]?|[bcfgk][lr]|[dptw]r|pl|kn|[zst]w|[cprst]h|s[lmn]|qu"
              + "|[b-df-hj-np-tvwz])[aeiouyäöü]"
              + "|a[bnu]|a[gkp][gkp]|adap|al(?:arm|b|u)|ampel|aqua|ar(?:beit|m|ti)|achse|atla"
              + "|ei[mns]|ele[km]|energ|ersatz|et(?:ag|ik|ui)|ex[pt]"
              + "|in(?:du|fo|halt|nen|se[lk]|st[ar])|iso|(?:[oö]|oe)[fl]|ob[ejs]|opti|or(?:d|ga|ig)"
              + "|uhr|un?ter|um|(?:ü|ue)b(?:er|ung)"
              + "|(?<=tz|ck|ng|pf)[aeiouäöü]|(?<=[ao])[aoäöü]");

  private static final Pattern END =
      Pattern.compile(
          "[aeiouyäöü]h?[lmnr]{0,2}(?:sch|ch|ck|pf|tz|ss|ff|tt|[pts]h|gd|[b-z])?s?[tz]?s?$");

  /** An s may only link two words, as in "Arbeitsschuh". */
  private static final Pattern LINK = Pattern.compile("(?<=ung|heit|keit|ion|beit|tag|icht)s$");

  /** These end adjectives: "praktisch" has no "Tisch", nor "grafisch" a "Fisch". */
  private static final Pattern SUFFIX =
      Pattern.compile(
          "(?:lich|(?<=gra|zi|so)fisch"
              + "|(?<=[aeu]k|[ep]las|[tr]as|[^e]is|kus|[mitrpb]a|[nhgml]e|[oy]p|[lr]i|an|uthen|iden"
              + "|[xiae]o|ero|ly)tisch)(?:e[mnrs]?)?");

  private GermanCompounds() {}

  /** What lies between any two cuts or ends. Takes small letters, with their umlauts. */
  static List<String> partsOf(String word) {
    List<Integer> cuts = word.length() > MAX_LETTERS ? List.of() : cutsOf(word);
    List<String> parts = new ArrayList<>();
    for (int first = 0; first < cuts.size(); first++) {
      for (int last = first + 1; last < cuts.size(); last++) {
        String part = word.substring(cuts.get(first), cuts.get(last));
        part = last < cuts.size() - 1 ? LINK.matcher(part).replaceFirst("") : part;
        if (isLongEnough(part) && part.length() < word.length()) {
          parts.add(part);
        }
      }
    }
    return parts;
  }

  /** With both its ends. */
  private static List<Integer> cutsOf(String word) {
    List<Integer> cuts = new ArrayList<>(List.of(0));
    Matcher start = START.matcher(word).useTransparentBounds(true);
    Matcher suffix = SUFFIX.matcher(word).useTransparentBounds(true);
    Matcher end = END.matcher(word);
    for (int cut = 2; cut < word.length() - 1; cut++) {
      String last = word.substring(cut);
      if ((cut >= MIN_FIRST_LETTERS || SHORT_WORDS.contains(word.substring(0, cut)))
          && isLongEnough(last)
          && (start.region(cut, word.length()).lookingAt() || SHORT_WORDS.contains(last))
          && !suffix.region(cut, word.length()).matches()
          && end.region(0, cut).find()) {
        cuts.add(cut);
      }
    }
    cuts.add(word.length());
    return cuts;
  }

  private static boolean isLongEnough(String part) {
    return part.length() >= MIN_PART_LETTERS || SHORT_WORDS.contains(part);
  }
}
