package tessera.index.text;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The bare nouns that a folded Turkish word may be. The last noun of most products' names has a
 * possessive ending, as in "kadın çantası", and Lucene's stemmer gives that another stem than the
 * noun itself. See journal/bugs/words-missed-in-other-languages.md.
 */
final class TurkishNouns {
  /** What may follow a possessive ending. */
  private static final String CASE = "(?:n(?:[iu]n?|[ae]|d[ae]n?)|yl[ae])?";

  private static final Pattern PLURAL = Pattern.compile("(.{2,})l[ae]r(?:i" + CASE + ")?");

  /** "Su" alone takes a y. */
  private static final Pattern AFTER_VOWEL =
      Pattern.compile("(.+[aeiou](?=s)|su(?=y))[sy][iu]" + CASE);

  private static final Pattern AFTER_CONSONANT = Pattern.compile("(.+)([^aeiou])([iu])" + CASE);

  private static final String SOFT = "bdg";
  private static final String HARD = "ptk";

  private TurkishNouns() {}

  /** The first is the word itself. */
  static Set<String> rootsOf(String word) {
    Set<String> roots = new LinkedHashSet<>();
    String bare = word.replace("'", "");
    roots.add(bare);
    Matcher plural = PLURAL.matcher(bare);
    Matcher afterVowel = AFTER_VOWEL.matcher(bare);
    Matcher afterConsonant = AFTER_CONSONANT.matcher(bare);
    if (plural.matches()) {
      roots.add(plural.group(1));
    }
    if (afterVowel.matches()) {
      roots.add(afterVowel.group(1));
    }
    if (afterConsonant.matches()) {
      addUnchanged(
          afterConsonant.group(1), afterConsonant.group(2), afterConsonant.group(3), roots);
    }
    return roots;
  }

  /**
   * The ending softens a consonant (koltuğu), doubles one (hattı) or drives a vowel out (resmi).
   */
  private static void addUnchanged(String start, String last, String vowel, Set<String> roots) {
    int soft = SOFT.indexOf(last);
    String hard = soft < 0 ? last : HARD.substring(soft, soft + 1);
    roots.add(start + last);
    roots.add(start + hard);
    if (start.endsWith(last)) {
      roots.add(start);
    } else if (!start.matches(".*[aeiou]") && "dlmnrz".contains(last)) {
      roots.add(start + vowel + hard);
    }
  }
}
