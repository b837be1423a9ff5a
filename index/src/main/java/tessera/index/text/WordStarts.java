package tessera.index.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What a shopper has typed to find one among some short values, such as brands. Each part of it
 * between spaces is read as a search with {@code prefix} is, and a value as a listing's text is.
 */
public record WordStarts(List<ParsedQuery> parts) {
  private static final Analysis NEWEST = new Analysis(Analysis.VERSION, List.of());
  private static final Pattern SPACES = Pattern.compile("(?U)\\s+");

  public static WordStarts of(String typed) {
    return new WordStarts(
        SPACES
            .splitAsStream(typed)
            .distinct()
            .map(part -> NEWEST.parse(part, true))
            .filter(part -> !part.words().isEmpty())
            .toList());
  }

  public boolean isEmpty() {
    return parts.isEmpty();
  }

  public boolean areIn(String value) {
    boolean isAscii = Folding.isAscii(value);
    String folded = Analysis.foldByNewestRules(value) + (isAscii ? "" : NEWEST.foldQuery(value));
    // An umlaut may be spelt out, so then only the first letter is sure to be there.
    int sureLetters = isAscii ? 2 : 1;
    if (!parts.stream().allMatch(part -> hasFirstLetters(part, sureLetters, folded))) {
      return false;
    }
    List<String> own = new ArrayList<>();
    if (value.indexOf('<') < 0 && value.indexOf('&') < 0) {
      NEWEST.indexWords(value, null, word -> own.add(word.utf8ToString()));
    } else {
      // A keyword is shown as it is, so nothing in it is a tag or an entity.
      NEWEST.indexRules(value, own::add);
    }
    return parts.stream().allMatch(part -> isIn(part, own, folded));
  }

  /** This rules most values out in far less time than their words take. */
  private static boolean hasFirstLetters(ParsedQuery part, int count, String folded) {
    String typed = part.words().getFirst().typed();
    for (int at = 0; at < Math.min(count, typed.length()); at++) {
      if (Character.isLetter(typed.charAt(at)) && folded.indexOf(typed.charAt(at)) < 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean isIn(ParsedQuery part, List<String> own, String folded) {
    List<QueryWord> words = part.words();
    BitSet found = new BitSet();
    for (int at = 0; at < words.size(); at++) {
      String typed = words.get(at).typed();
      // "H&H" reads as initials, but may be on its way to "H&Home".
      boolean isCutShort = typed.indexOf('&') > 0 && folded.contains(typed);
      found.set(at, isCutShort || own.contains(words.get(at).word()) || startsOne(typed, own));
    }
    if (part.starts().stream().anyMatch(start -> startsOne(start, own))) {
      found.set(words.size() - 1);
    }
    for (Alternative other : part.alternatives()) {
      if (own.containsAll(other.words())) {
        found.set(other.from(), other.to());
      }
    }
    for (Alternative other : part.completions()) {
      if (startsOne(other.words().getFirst(), own)) {
        found.set(other.from(), other.to());
      }
    }
    return found.cardinality() == words.size();
  }

  private static boolean startsOne(String start, List<String> words) {
    for (String word : words) {
      if (word.startsWith(start)) {
        return true;
      }
    }
    return !Collections.disjoint(words, Plurals.hiddenCompletions(start));
  }
}
