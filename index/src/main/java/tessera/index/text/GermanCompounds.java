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

  private static final Set<String> FOLDED_SHORT_WORDS =
      Set.copyOf(SHORT_WORDS.stream().map(Folding::fold).toList());

  /** Before these, and the commonest starts with a vowel, any {@link #END} will do. */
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

  /**
   * Before any other vowel, the letters must be such as really end words. "Wolld" and "Handyh" are
   * not, so a "Wolldecke" has no "Ecke", nor a "Handyhalter" an "Alter".
   */
  private static final Pattern END_BEFORE_VOWEL =
      Pattern.compile(
          "(?:[aeiouyäöü]h?(?:[lmnr]|ll|mm|nn|rr|l[bdfgkmptz]|n[dfgktz]|r[bdfgklmnptz]|[lnr]?s?ch"
              + "|m[dpt]|m?pf|ck|tz|ss|ff|tt|pp|(?:ch|[fkpsx]|[lnr]s)t|[bdfgkpstvxz])|[eou]h)s?$"
              + "|[^aeiouäöü][aeioy]$|(?:au|ee|ei|eu|ie)$");

  /** The two letters are one sound, or the vowel starts an ending and no word. */
  private static final Pattern INSIDE_WORD =
      Pattern.compile(
          "(?<=[ae])[iu]|(?<=ä)u|(?:isch|ung|erin|ier|ig|ik|ion|ität|iv|er|el|en|ell|ett|al|or|at|ur)"
              + "(?:e[mnrs]?|s|nen)?$");

  /** An s may only link two words, as in "Arbeitsschuh". */
  private static final Pattern LINK = Pattern.compile("(?<=ung|heit|keit|ion|beit|tag|icht)s$");

  /** These end adjectives: "praktisch" has no "Tisch", nor "grafisch" a "Fisch". */
  private static final Pattern SUFFIX =
      Pattern.compile(
          "(?:lich|(?<=gra|zi|so)fisch"
              + "|(?<=[aeu]k|[ep]las|[tr]as|[^e]is|kus|[mitrpb]a|[nhgml]e|[oy]p|[lr]i|an|uthen|iden"
              + "|[xiae]o|ero|ly)tisch)(?:e[mnrs]?)?");

  /**
   * @param isDoubtful whether it is before a vowel, and is no likely {@link #START}
   */
  private record Cut(int at, boolean isDoubtful) {}

  private final String word;
  private final List<Cut> cuts;

  /** Takes small letters, with their umlauts. */
  GermanCompounds(String word) {
    this.word = word;
    cuts = word.length() > MAX_LETTERS ? List.of() : cutsOf(word);
  }

  /** What lies after each cut, and before it. */
  List<String> outerParts() {
    List<String> parts = new ArrayList<>();
    for (Cut cut : cuts) {
      parts.add(word.substring(cut.at));
      addPart(0, cut.at, parts);
    }
    return parts;
  }

  /**
   * What lies between two cuts, unless both are doubtful. Short parts are likelier, so come first.
   */
  List<String> middleParts() {
    List<String> parts = new ArrayList<>();
    for (int span = 1; span < cuts.size(); span++) {
      for (int first = 0; first + span < cuts.size(); first++) {
        Cut from = cuts.get(first);
        Cut to = cuts.get(first + span);
        if (!from.isDoubtful || !to.isDoubtful) {
          addPart(from.at, to.at, parts);
        }
      }
    }
    return parts;
  }

  private void addPart(int from, int to, List<String> parts) {
    String part = LINK.matcher(word.substring(from, to)).replaceFirst("");
    if (isLongEnough(part)) {
      parts.add(part);
    }
  }

  private static List<Cut> cutsOf(String word) {
    List<Cut> cuts = new ArrayList<>();
    Matcher start = START.matcher(word).useTransparentBounds(true);
    Matcher suffix = SUFFIX.matcher(word).useTransparentBounds(true);
    Matcher end = END.matcher(word);
    for (int cut = 2; cut < word.length() - 1; cut++) {
      String last = word.substring(cut);
      boolean isLikely = start.region(cut, word.length()).lookingAt() || SHORT_WORDS.contains(last);
      if ((cut >= MIN_FIRST_LETTERS || SHORT_WORDS.contains(word.substring(0, cut)))
          && isLongEnough(last)
          && (isLikely || mayStartWithVowel(word, cut))
          && !suffix.region(cut, word.length()).matches()
          && end.region(0, cut).find()) {
        cuts.add(new Cut(cut, !isLikely));
      }
    }
    return cuts;
  }

  private static boolean mayStartWithVowel(String word, int cut) {
    return "aeiouäöü".indexOf(word.charAt(cut)) >= 0
        && END_BEFORE_VOWEL.matcher(word).region(0, cut).find()
        && !INSIDE_WORD
            .matcher(word)
            .useTransparentBounds(true)
            .region(cut, word.length())
            .lookingAt();
  }

  /** Takes a word without its umlauts. */
  static boolean mayBePart(String folded) {
    return folded.length() >= MIN_PART_LETTERS || FOLDED_SHORT_WORDS.contains(folded);
  }

  static boolean isLongEnough(String part) {
    return part.length() >= MIN_PART_LETTERS || SHORT_WORDS.contains(part);
  }
}
