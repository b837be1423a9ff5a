package tessera.index.text;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a language's spelling lets one word end and another begin. These decide the stored words,
 * so they are part of an analysis's version. See journal/bugs/compound-not-cut.md.
 *
 * @param start consonants that start words, and the commonest starts with a vowel
 * @param end what will do before a {@code start}
 * @param endBeforeVowel before any other vowel, the letters must be such as really end words.
 *     "Wolld" and "Handyh" are not, so a "Wolldecke" has no "Ecke", nor a "Handyhalter" an "Alter".
 * @param suffix ends of adjectives: "praktisch" has no "Tisch", nor "grafisch" a "Fisch"
 * @param insideWord the two letters are one sound, or the vowel starts an ending and no word
 * @param cutsAnyCluster whether consonants that no two syllables could share hold a seam
 * @param shortWords the parts of under four letters. Any others would be found in too many words.
 * @param link what only links two words, as the s of "Arbeitsschuh" does
 * @param firstVowels those with which a part may start
 */
record CompoundCuts(
    Pattern start,
    Pattern end,
    Pattern endBeforeVowel,
    Pattern suffix,
    Pattern insideWord,
    boolean cutsAnyCluster,
    Set<String> shortWords,
    Pattern link,
    String firstVowels) {
  private static final int MIN_PART_LETTERS = 4;
  private static final String VOWELS = "aeiouyäöü";
  private static final String VOWELS_OF_LOANWORDS = VOWELS + "àáâèéêëíîïóôúû";

  private static final String VOWEL_START =
      "a[bnu]|a[gkp][gkp]|adap|al(?:arm|b|u)|ampel|aqua|ar(?:beit|m|ti)|achse|atla"
          + "|ei[mns]|ele[km]|energ|ersatz|et(?:ag|ik|ui)|ex[pt]"
          + "|in(?:du|fo|halt|nen|se[lk]|st[ar])|iso|(?:[oö]|oe)[fl]|ob[ejs]|opti|or(?:d|ga|ig)"
          + "|uhr|un?ter|um|(?:ü|ue)b(?:er|ung)"
          + "|(?<=tz|ck|ng|pf)[aeiouäöü]|(?<=[ao])[aoäöü]";

  private static final String COMMON_END =
      "(?:[aeiouyäöü]h?(?:[lmnr]|ll|mm|nn|rr|l[bdfgkmptz]|n[dfgktz]|r[bdfgklmnptz]|[lnr]?s?ch"
          + "|m[dpt]|m?pf|ck|tz|ss|ff|tt|pp|(?:ch|[fkpsx]|[lnr]s)t|[bdfgkpstvxz])|[eou]h)s?$"
          + "|[^aeiouäöü][aeioy]$|(?:au|ee|ei|eu|ie)$";

  /** The German ones of versions 3 and 4. */
  static final CompoundCuts THIRD =
      of(
          /* takesLoanwords= */ false,
          "sch[lmnrw]?|s[ptkc]r?|pf[lr]?|[bcfgk][lr]|[dptw]r|pl|kn|[zst]w|[cprst]h|s[lmn]|qu"
              + "|[b-df-hj-np-tvwz]",
          "h?[lmnr]{0,2}(?:sch|ch|ck|pf|tz|ss|ff|tt|[pts]h|gd|[b-z])?s?[tz]?s?",
          COMMON_END,
          "[aeu]k|[ep]las|[tr]as|[^e]is|kus|[mitrpb]a|[nhgml]e|[oy]p|[lr]i|an|uthen|iden"
              + "|[xiae]o|ero|ly");

  /**
   * The German ones of version 5, which go by how a syllable is built, in loanwords too. At its
   * start an l or r may follow a stop or a fricative, also after an s. At its end any consonant may
   * be doubled, and the letters of one sound count as one.
   */
  static final CompoundCuts FIFTH =
      of(
          /* takesLoanwords= */ true,
          "[dt]?sch[lmnrw]?|(?:s?(?:ph|[ckp])|[ct]h|pf|[bfgv])[lr]?|(?:s?t|sh|[dw])r|[gkp]n|ps"
              + "|[dstz]w|[grsw]h|s[lmnt]|s?qu|(?<!sc)h|[djl-nr-tw-z]",
          "(?:[hw]?[lmnr]{0,2}(?:sch|ch|ck|pf|tz|[pts]h|gd|[b-z])?"
              + "|h?[lmnr]{0,2}(?:ss|ff|tt)|([b-z])\\1|[bt]sch|tch|g[hn]|s[ck])s?[tz]?s?",
          COMMON_END
              + "|[aeiouyäöü](?:[bt]sch|tch|[lnr]?(?:[bg]st|[kz]t)|bb|dd|gg|zz|[cd]t|ght|g[dn]"
              + "|s[ck]|w[ln]|c)s?$|[^aeiouäöüq][uü]$|[aeo]y$|[ei]o$",
          "[aeu]k|[ep]las|[tr]as|[^en]is|[^n]nis|kus|[mitpb]a|[ckd]ra|[gieor]ne|[pt]he|[ro]ge"
              + "|[shi]me|[eh]rme|[hb]le|(?<!t)op|[eiy]p|[lr]i|[mgld]an|uthen|iden|[xa]o|[^d]io|idio"
              + "|ero|ly|eu");

  /**
   * @param onset the consonants before a word's first vowel
   * @param coda those after its last
   * @param beforeTisch what makes an adjective of -tisch
   */
  private static CompoundCuts of(
      boolean takesLoanwords,
      String onset,
      String coda,
      String endBeforeVowel,
      String beforeTisch) {
    String vowel = "[" + (takesLoanwords ? VOWELS_OF_LOANWORDS : VOWELS) + "]";
    return new CompoundCuts(
        Pattern.compile("(?:" + onset + ")" + vowel + "|" + VOWEL_START),
        Pattern.compile(vowel + coda + "$"),
        Pattern.compile(endBeforeVowel),
        Pattern.compile("(?:lich|(?<=gra|zi|so)fisch|(?<=" + beforeTisch + ")tisch)(?:e[mnrs]?)?"),
        Pattern.compile(
            "(?<=[ae])[iu]|(?<=ä)u|(?:isch|ung|erin|ier|ig|ik|ion|ität|iv|er|el|en|ell|ett|al|or|at|ur)"
                + (takesLoanwords ? "(?:e[mnrs]?|s|(?<!ur)nen)?$" : "(?:e[mnrs]?|s|nen)?$")),
        takesLoanwords,
        words("uhr hut rad tür tuer bad tee set box eis gas öl oel"),
        Pattern.compile("(?<=ung|heit|keit|ion|beit|tag|icht)s$"),
        "aeiouäöü");
  }

  /** Null if the analysis cuts no compounds of that language. */
  static @Nullable CompoundCuts of(@Nullable Language language, Analysis analysis) {
    if (language == Language.GERMAN) {
      return analysis.version() > 4 ? FIFTH : THIRD;
    }
    if (language == null || !analysis.hasSixthRules()) {
      return null;
    }
    return switch (language) {
      case DUTCH -> Northern.DUTCH;
      case SWEDISH, DANISH, NORWEGIAN -> Northern.SCANDINAVIAN;
      case FINNISH -> Northern.FINNISH;
      default -> null;
    };
  }

  /**
   * Those of version 6. A part may start with any consonants that a word does, after any that end
   * one. The stemmers take off the s or e that links two parts.
   */
  private static final class Northern {
    private static final String VOWELS = "aeiouyåäöæøàéèêëïü";

    private static final String GERMANIC_ONSET =
        "s?(?:ch|[ckpt])r?|s?[ckp]l|[bfgv][lr]|[dw]r|[fgk]n|[dkstz][vw]|s[hlmn]|[cpt]h|s?qu"
            + "|(?:s[kpt]?|[bdfghklmnpt])j|skv|hv|(?<!c)h|[bdfgjl-nrsvwxz]";

    static final CompoundCuts DUTCH =
        of(
            GERMANIC_ONSET,
            "(?<=i)j|(?<=[aeo])[eiu]|(?<=a)a|(?<=o)o|(?<=i)e|(?<=u)[iu]",
            "(?:ing|ig|isch|lijk|baar|heid|t?je|pje|er|el|en|eur|age|atie)(?:e|en|s)?",
            "tv kan map bol lap vis gum pad tas jas bed pan kom mes net zak bak pak rok pet mat kop mok pop bel bad bal set box kam"
                + " pot pen sok dop ton rek hek hok hut kar lak wol gel sap ijs zon bot tak"
                + " kat rem tol zit dak gas ski top bus ei kip das eet oor oog arm");

    static final CompoundCuts SCANDINAVIAN =
        of(
            GERMANIC_ONSET,
            "(?<=[aeø])[iuy]",
            "(?:n?ing|l?ig|isk|bar|het|hed|else|are|erne|ene|arna|orna|erna|ande|ende)(?:e|a|t|er|ar|en)?",
            "tv sæk kle dyr tog fly kar sko bil bok bog hus tak tag mat mad lås ur hue lue bad bur båt båd set sæt box kit tøj tøy"
                + " tyg ull uld sol sax kam kop mus nät net rem top ske fat fad ovn ugn lys vin"
                + " øl öl te is ost ägg æg egg hat fil ski rør rör dør dör bor sav såg sag pen nål lim"
                + " dug duk ben arm dam");

    /** A native word starts with one consonant at most. */
    static final CompoundCuts FINNISH =
        of(
            "[bfgkpt][lr]|s[kpt]|[bdfghj-npr-tv]",
            "(?<=[aeiouyäö])[iuy]|(?<=a)a|(?<=e)e|(?<=[ou])o|(?<=[äy])[äö]|(?<=i)e",
            "l?l?[ai]?inen|ssa|ssä|sta|stä|lla|llä|lle",
            "puu vyö työ pää suu yö jää luu ovi tee");

    /**
     * @param onset the consonants before a word's first vowel
     * @param secondLetter one that makes a single vowel with the letter before it
     * @param suffix what ends words and is none itself
     */
    private static CompoundCuts of(
        String onset, String secondLetter, String suffix, String shortWords) {
      String vowel = "[" + VOWELS + "]";
      String outsideSound = "(?!" + secondLetter + ")";
      return new CompoundCuts(
          Pattern.compile(outsideSound + "(?:" + onset + ")" + vowel),
          Pattern.compile(
              vowel + "(?:j?[lmnrw]{0,2}(?:s?ch|ck|ng|gn|s[kpt]|([b-z])\\1?)?[dt]?s?t?s?)$|^tv$"),
          Pattern.compile(vowel),
          Pattern.compile(suffix),
          Pattern.compile(secondLetter),
          false,
          words(shortWords),
          Pattern.compile("(?!)"),
          VOWELS);
    }
  }

  private static Set<String> words(String spaced) {
    return Set.copyOf(List.of(spaced.split(" ", -1)));
  }

  boolean isLongEnough(String part) {
    return part.length() >= MIN_PART_LETTERS || shortWords.contains(part);
  }

  /** The same for a word without its accents. */
  boolean mayBePart(String folded) {
    return isLongEnough(folded)
        || shortWords.stream()
            .anyMatch(word -> !Folding.isAscii(word) && Folding.fold(word).equals(folded));
  }

  /**
   * Whether the place is among consonants that are not one syllable's end and the next one's start,
   * as in "Dirndlbluse" and "LKWplane". The first part is then no ordinary word.
   */
  boolean isInOddCluster(String word, int place) {
    int from = place;
    int to = place;
    while (from > 0 && VOWELS_OF_LOANWORDS.indexOf(word.charAt(from - 1)) < 0) {
      from--;
    }
    while (to < word.length() && VOWELS_OF_LOANWORDS.indexOf(word.charAt(to)) < 0) {
      to++;
    }
    int vowel = to;
    return cutsAnyCluster
        && IntStream.rangeClosed(from, to)
            .noneMatch(
                seam ->
                    (seam == vowel || start.matcher(word).region(seam, word.length()).lookingAt())
                        && (seam == 0 || end.matcher(word).region(0, seam).find()));
  }

  boolean mayStartWithVowel(String word, int cut) {
    return firstVowels.indexOf(word.charAt(cut)) >= 0
        && endBeforeVowel.matcher(word).region(0, cut).find()
        && !insideWord
            .matcher(word)
            .useTransparentBounds(true)
            .region(cut, word.length())
            .lookingAt();
  }
}
