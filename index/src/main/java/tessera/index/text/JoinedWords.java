package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * What Arabic, Persian and Hebrew write as one word, in any field and from analysis 6 on. See
 * journal/bugs/words-missed-in-other-languages.md.
 */
final class JoinedWords {
  private static final char HALF_SPACE = '\u200c';

  private static final Pattern BETWEEN_LETTERS =
      Pattern.compile("(?<=[\\u0600-\\u06ff])\\u200c++(?=[\\u0600-\\u06ff])");

  private static final Pattern WORD =
      Pattern.compile("[[\\u0600-\\u06ff&&[\\p{L}\\p{M}]]\\u200c]++");

  /** With the conjunction and the preposition that may come before it. After ل it loses its ا. */
  private static final Pattern ARTICLE = Pattern.compile("[وف]?(?:[بك]?ال|(لل))(?=..)");

  private static final List<String> ARABIC_PARTICLES = List.of("و", "ب", "ل");
  private static final List<String> HEBREW_PARTICLES =
      List.of("ה", "ו", "ב", "ל", "מ", "וה", "מה", "ול");

  /** With fewer, a particle makes too many other words. */
  private static final int MIN_LETTERS = 3;

  private JoinedWords() {}

  static boolean isArabic(String word) {
    return word.charAt(0) >= 0x600 && word.charAt(0) <= 0x6ff;
  }

  static boolean hasHalfSpace(String text) {
    return text.indexOf(HALF_SPACE) >= 0;
  }

  /** With a space for each half-space, which folding would drop. */
  static TextPassage apart(TextPassage text) {
    return hasHalfSpace(text.text) ? text.replaceAll(BETWEEN_LETTERS, _ -> " ") : text;
  }

  /** Those words of a text, as they are written, that have a half-space. */
  static List<String> withHalfSpaces(String text) {
    return hasHalfSpace(text)
        ? WORD.matcher(text)
            .results()
            .map(MatchResult::group)
            .filter(JoinedWords::hasHalfSpace)
            .toList()
        : List.of();
  }

  /** What a folded word is without its Arabic article, if it has one. */
  static List<String> withoutArticle(String word) {
    if (!isArabic(word)) {
      return List.of();
    }
    var article = ARTICLE.matcher(word);
    if (!article.lookingAt()) {
      return List.of();
    }
    String bare = word.substring(article.end());
    // A word that starts with ل shares that letter with the article.
    return article.group(1) == null ? List.of(bare) : List.of(bare, "ل" + bare);
  }

  /**
   * A folded word with a particle of one letter more or less. Many words start with such a letter
   * of their own, so these are guesses.
   */
  static List<String> withOtherParticles(String word) {
    boolean isHebrew = word.charAt(0) >= 'א' && word.charAt(0) <= 'ת';
    if ((!isHebrew && !isArabic(word)) || word.length() < MIN_LETTERS) {
      return List.of();
    }
    List<String> others = new ArrayList<>();
    List<String> bare = withoutArticle(word);
    for (String particle : isHebrew ? HEBREW_PARTICLES : ARABIC_PARTICLES) {
      others.add(particle + (bare.isEmpty() ? word : bare.getFirst()));
      if (word.startsWith(particle) && word.length() - particle.length() >= MIN_LETTERS) {
        others.add(word.substring(particle.length()));
      }
    }
    return others;
  }
}
