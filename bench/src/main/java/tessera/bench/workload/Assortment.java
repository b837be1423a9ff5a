package tessera.bench.workload;

import static java.util.stream.Collectors.joining;
import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The kinds of thing that the bazaar sells: one for each category and each real title, and for nine
 * real queries in ten. The seed decides which are common.
 */
final class Assortment {
  private static final Set<String> SMALL_WORDS =
      Set.of("and", "for", "the", "with", "set", "accessorie", "supplie", "part");
  private static final Set<String> NEGATIONS = Set.of("without", "not", "no");
  private static final int MOST_WORDS = 8;
  private static final int UNSOLD_ONE_IN = 10;

  /**
   * One kind of thing.
   *
   * @param source the text that it was made from, which shoppers may type
   * @param words by which sellers name it
   * @param keys its telling words, folded
   * @param category its place in {@link PublicText#categories}
   */
  record Kind(int number, String source, List<String> words, List<String> keys, int category) {}

  /** The kinds from one source, the commonest first. */
  private record Shelf(List<Kind> kinds, PowerLaw ranks) {
    Shelf(List<Kind> kinds, double skew) {
      this(kinds, new PowerLaw(kinds.size(), skew));
    }

    Kind draw(SplittableRandom r) {
      return kinds.get((int) ranks.draw(r));
    }
  }

  private final Chance chance;
  private final List<List<String>> categories;
  private final Map<String, List<Integer>> categoriesByKey = new HashMap<>();
  private final List<Kind> all = new ArrayList<>();
  private final Map<String, List<Kind>> kindsByKey = new HashMap<>();
  private final Map<List<String>, List<Kind>> kindsByParent = new HashMap<>();
  private final Shelf asked;
  private final Shelf catalogued;
  private final Shelf goods;
  private final Shelf software;

  Assortment(Chance chance, PublicText text, Lexicon lexicon) {
    this.chance = chance;
    categories = text.categories();
    for (int n = 0; n < categories.size(); n++) {
      for (String key : keysOf(Lexicon.wordsOf(categories.get(n).getLast()))) {
        categoriesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(n);
      }
    }
    asked = shelf(text.queries().stream().map(q -> kind(q, lexicon::corrected)).toList(), 0.65);
    catalogued =
        shelf(
            IntStream.range(0, categories.size())
                .mapToObj(n -> add(categories.get(n).getLast(), categoryWords(n), n))
                .toList(),
            0.7);
    goods = shelf(text.goods().titles().stream().map(it -> kind(it, word -> word)).toList(), 0.5);
    software =
        shelf(text.software().titles().stream().map(it -> kind(it, word -> word)).toList(), 0.5);
    for (Kind kind : shuffled(all)) {
      if (isSold(kind)) {
        kind.keys.forEach(key -> kindsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(kind));
        kindsByParent.computeIfAbsent(parentOf(kind), _ -> new ArrayList<>()).add(kind);
      }
    }
  }

  Kind kind(int number) {
    return all.get(number);
  }

  /** The names of its category, from the top of the tree down. */
  List<String> path(Kind kind) {
    return categories.get(kind.category);
  }

  /** The keyword of its category's ancestor at this depth, or else of the category itself. */
  String category(Kind kind, int depth) {
    return path(kind).stream().limit(depth).collect(joining("/"));
  }

  Kind anySold(SplittableRandom r) {
    while (true) {
      int percent = r.nextInt(100);
      Shelf shelf =
          percent < 54 ? asked : percent < 88 ? catalogued : percent < 97 ? goods : software;
      Kind kind = shelf.draw(r);
      if (isSold(kind)) {
        return kind;
      }
    }
  }

  /** That of a real query. What is asked for often has many listings, unless it has none. */
  Kind anyAskedFor(SplittableRandom r) {
    return asked.draw(r);
  }

  Kind anyCategory(SplittableRandom r) {
    return catalogued.draw(r);
  }

  /** One that has a word in common with it, or is near it in the tree. */
  Kind related(Kind kind, SplittableRandom r) {
    List<Kind> near =
        kind.keys.isEmpty() || happens(r, 0.2)
            ? kindsByParent.get(parentOf(kind))
            : kindsByKey.get(r.nextBoolean() ? kind.keys.getLast() : oneOf(r, kind.keys));
    if (near == null) {
      return kind;
    }
    double quantile = r.nextDouble();
    return near.get((int) (quantile * quantile * near.size()));
  }

  private boolean isSold(Kind kind) {
    return kind.number >= asked.kinds.size() || kind.number % UNSOLD_ONE_IN != 0;
  }

  private List<String> parentOf(Kind kind) {
    return path(kind).subList(0, Math.max(1, path(kind).size() - 1));
  }

  private Shelf shelf(List<Kind> kinds, double skew) {
    return new Shelf(shuffled(kinds), skew);
  }

  private List<Kind> shuffled(List<Kind> kinds) {
    List<Kind> copy = new ArrayList<>(kinds);
    Collections.shuffle(copy, chance.of(51, all.size(), kinds.size()));
    return copy;
  }

  /** The tree's names are plurals, and a title has the singular. */
  private List<String> categoryWords(int category) {
    return Lexicon.wordsOf(categories.get(category).getLast()).stream()
        .map(word -> word.replaceFirst("ies$", "y").replaceFirst("(?<=[^seh]|[^sxh]e)s$", ""))
        .toList();
  }

  private Kind kind(String source, UnaryOperator<String> spelling) {
    List<String> typed = Lexicon.wordsOf(source);
    List<String> words =
        IntStream.range(0, Math.min(MOST_WORDS, typed.size()))
            .takeWhile(n -> n == 0 || !NEGATIONS.contains(typed.get(n)))
            .mapToObj(n -> spelling.apply(typed.get(n)))
            .map(word -> word.length() > 3 ? Lexicon.capitalized(word) : word)
            .toList();
    return add(source, words, bestCategory(keysOf(words)));
  }

  private Kind add(String source, List<String> words, int category) {
    all.add(new Kind(all.size(), source, words, keysOf(words), category));
    return all.getLast();
  }

  /** The one whose name has most of these words, where a rarer word counts for more. */
  private int bestCategory(List<String> keys) {
    Map<Integer, Integer> points = new TreeMap<>();
    for (String key : keys) {
      List<Integer> having = categoriesByKey.getOrDefault(key, List.of());
      having.forEach(
          n -> points.merge(n, Integer.numberOfLeadingZeros(having.size()), Integer::sum));
    }
    return points.isEmpty()
        ? Math.floorMod(keys.hashCode(), categories.size())
        : Collections.max(points.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private static List<String> keysOf(List<String> words) {
    return words.stream()
        .map(word -> word.toLowerCase(Locale.ROOT))
        .map(word -> word.endsWith("s") ? word.substring(0, word.length() - 1) : word)
        .filter(key -> key.length() > 2 && !SMALL_WORDS.contains(key))
        .distinct()
        .toList();
  }
}
