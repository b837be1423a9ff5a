package tessera.index.text;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells, far sooner than analysis, that a few words of a text cannot give a word. For one thread.
 *
 * <p>Whatever the rules join, drop or respell, a word's letters and digits come from the text, in
 * their order. The <i>trace</i> of a text is its digits and its Latin, Greek and Cyrillic letters
 * once it is folded, and a sign for each character beyond ASCII. That of a word lacks what a rule
 * may add.
 */
public final class Traces {
  private static final String NOT_ASCII = "?";

  /** Letters of later scripts may compose with their neighbours. */
  private static final int END_OF_CYRILLIC = 0x530;

  /** As {@link Language#stem} marks it. */
  private static final Pattern STEM = Pattern.compile("~[a-z]{2}0(.*)");

  /** Units for their marks, the sign of a size, an umlaut's e, and the zero before a point. */
  private static final Pattern ADDED = Pattern.compile("inch|in|ft|plus|[xe0]");

  /** Within HTML an entity needs no semicolon. */
  private static final Pattern ENTITY = Pattern.compile("&#?\\w++;?");

  private static final String HTML = "</b>";

  private final Analysis analysis;
  private final StringBuilder trace = new StringBuilder();

  /** For each index of the text, that of the trace. */
  private final int[] offsets;

  private final Map<String, String> byCharacter = new HashMap<>();
  private final Map<String, List<String>> byWord = new HashMap<>();

  public Traces(String text, Analysis analysis) {
    this.analysis = analysis;
    offsets = new int[text.length() + 1];
    Matcher entity = ENTITY.matcher(text);
    for (int at = 0, next; at < text.length(); at = next) {
      int c = text.codePointAt(at);
      next = at + Character.charCount(c);
      if (c == '&' && entity.region(at, text.length()).lookingAt()) {
        trace.append(
            byCharacter.computeIfAbsent(entity.group(), name -> of(analysis.shown(HTML + name))));
      } else if (c >= 0x80) {
        trace.append(byCharacter.computeIfAbsent(Character.toString(c), this::of));
      } else if (isKept(c)) {
        trace.append(Character.toLowerCase((char) c));
      }
      offsets[next] = trace.length();
    }
  }

  /**
   * False only if the range, analysed by itself, does not give the word. It must not be long enough
   * to hold a cell of an HTML table and text after it, which is shown before the cell.
   */
  public boolean mayGive(int start, int end, String word) {
    for (String needed : byWord.computeIfAbsent(word, Traces::tracesOfSources)) {
      int found = 0;
      for (int at = offsets[start]; at < offsets[end] && found < needed.length(); at++) {
        found += trace.charAt(at) == needed.charAt(found) ? 1 : 0;
      }
      if (found == needed.length()) {
        return true;
      }
    }
    return false;
  }

  /** A text that gives the word has one of these. */
  private static List<String> tracesOfSources(String word) {
    Matcher stem = STEM.matcher(word);
    if (stem.matches()) {
      // A stemmer may change the last two letters, and with them all of a short word.
      return List.of(stem.group(1).length() > 2 ? kept(stem.group(1).substring(0, 1)) : "");
    }
    return Plurals.spellings(word).stream()
        .map(spelling -> kept(ADDED.matcher(spelling).replaceAll("")))
        .map(kept -> kept.isEmpty() && !Folding.isAscii(word) ? NOT_ASCII : kept)
        .toList();
  }

  private String of(String characters) {
    return kept(analysis.fold(characters)) + NOT_ASCII;
  }

  private static String kept(String folded) {
    StringBuilder kept = new StringBuilder();
    folded.chars().filter(Traces::isKept).forEach(kept::appendCodePoint);
    return kept.toString();
  }

  private static boolean isKept(int c) {
    return c < END_OF_CYRILLIC && Character.isLetterOrDigit(c);
  }
}
