package tessera.bench.workload;

import static tessera.bench.workload.Chance.oneOf;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The words that real listings have, and an endless tail of names that are spliced from them. So a
 * larger catalogue keeps gaining words, which share starts and typos with the common ones.
 */
final class Lexicon {
  private static final Pattern SPACES = Pattern.compile("\\s+");
  private static final Pattern PLAIN_WORD = Pattern.compile("\\b[a-z]{4,14}\\b");
  private static final int LEAST_LETTERS_TO_CORRECT = 6;
  private static final PowerLaw NAME_RANKS = new PowerLaw(1L << 36, 1.08);

  private final Chance chance;
  private final Set<String> known = new LinkedHashSet<>();
  private final List<String> words;
  private final Map<String, String> byLetterDropped = new HashMap<>();

  Lexicon(Chance chance, PublicText text) {
    this.chance = chance;
    Stream.of(
            text.categories().stream().map(List::getLast).toList(),
            text.attributes(),
            text.goods().titles(),
            text.goods().sentences(),
            text.software().titles())
        .flatMap(List::stream)
        .flatMap(line -> PLAIN_WORD.matcher(line.toLowerCase(Locale.ROOT)).results())
        .map(MatchResult::group)
        .forEach(known::add);
    words = List.copyOf(known);
    words.forEach(word -> shortened(word).forEach(key -> byLetterDropped.putIfAbsent(key, word)));
  }

  static List<String> wordsOf(String text) {
    return List.of(SPACES.split(text.strip(), -1));
  }

  static String capitalized(String word) {
    return word.isEmpty() || !Character.isLowerCase(word.charAt(0))
        ? word
        : Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }

  /** A shopper's word as a seller would spell it, so that real typos stay typos. */
  String corrected(String word) {
    if (word.length() < LEAST_LETTERS_TO_CORRECT
        || known.contains(word)
        || known.contains(word + "s")
        || (word.endsWith("s") && known.contains(word.substring(0, word.length() - 1)))) {
      return word;
    }
    return shortened(word)
        .map(byLetterDropped::get)
        .filter(Objects::nonNull)
        .filter(near -> near.charAt(0) == word.charAt(0))
        .findFirst()
        .orElse(word);
  }

  /** The name of a range, a pattern or a model. A few are common, and most are used once. */
  String anyName(SplittableRandom r) {
    return name(NAME_RANKS.draw(r));
  }

  /** The same for the same number. */
  String name(long number) {
    SplittableRandom r = chance.of(50, number, 0);
    String start = oneOf(r, words);
    String end = oneOf(r, words);
    return capitalized(start.substring(0, r.nextInt(2, Math.min(start.length(), 6) + 1)))
        + end.substring(end.length() - r.nextInt(3, Math.min(end.length(), 5) + 1));
  }

  /** The word itself, and without each letter in turn. */
  private static Stream<String> shortened(String word) {
    return Stream.concat(
        Stream.of(word),
        IntStream.range(0, word.length())
            .mapToObj(at -> word.substring(0, at) + word.substring(at + 1)));
  }
}
