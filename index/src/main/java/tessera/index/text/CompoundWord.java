package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;

/**
 * The words that a compound may be made of: "Leder" and "Jacke" in "Lederjacke".
 *
 * <p>Lucene's decompounders need a dictionary or a hyphenation grammar, and it ships neither. So a
 * word is cut wherever {@linkplain CompoundCuts the language's spelling} lets one word end and
 * another begin. The wrong cuts give parts that are seldom words, and so seldom asked for.
 */
final class CompoundWord {
  private static final int MIN_FIRST_LETTERS = 3;
  private static final int MAX_LETTERS = 40;

  /**
   * @param isDoubtful whether it is before a vowel, and is no likely {@link CompoundCuts#start}
   */
  private record Cut(int at, boolean isDoubtful) {}

  private final String word;
  private final CompoundCuts rules;
  private final List<Cut> cuts;

  /** Takes small letters, with their umlauts. */
  CompoundWord(String word, CompoundCuts rules) {
    this.word = word;
    this.rules = rules;
    cuts = word.length() > MAX_LETTERS ? List.of() : cutsOf(word, rules);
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
    String part = rules.link().matcher(word.substring(from, to)).replaceFirst("");
    if (rules.isLongEnough(part)) {
      parts.add(part);
    }
  }

  private static List<Cut> cutsOf(String word, CompoundCuts rules) {
    List<Cut> cuts = new ArrayList<>();
    Matcher start = rules.start().matcher(word).useTransparentBounds(true);
    Matcher suffix = rules.suffix().matcher(word).useTransparentBounds(true);
    Matcher end = rules.end().matcher(word);
    for (int cut = 2; cut < word.length() - 1; cut++) {
      String last = word.substring(cut);
      boolean isLikely =
          start.region(cut, word.length()).lookingAt() || rules.shortWords().contains(last);
      if ((cut >= MIN_FIRST_LETTERS || rules.shortWords().contains(word.substring(0, cut)))
          && rules.isLongEnough(last)
          && (isLikely || rules.mayStartWithVowel(word, cut))
          && !suffix.region(cut, word.length()).matches()
          && (end.region(0, cut).find() || rules.isInOddCluster(word, cut))) {
        cuts.add(new Cut(cut, !isLikely));
      }
    }
    return cuts;
  }
}
