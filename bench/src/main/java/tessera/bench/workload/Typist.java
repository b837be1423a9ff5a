package tessera.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * A shopper at a search box, who is after one listing of the {@link Workload} and gets its words
 * half typed, misspelt or mixed with others.
 *
 * @param otherTitle of some other listing
 */
public record Typist(String title, String otherTitle, SplittableRandom random) {
  private static final String PRICE_RANGES =
      "'field':'price','ranges':[{'lt':10},{'gte':10,'lt':25},{'gte':25,'lt':50},"
          + "{'gte':50,'lt':100},{'gte':100}]";

  /** By name, each kind of search, as the members of its body with ' for ". */
  public static Map<String, Function<Typist, String>> searches() {
    Map<String, Function<Typist, String>> kinds = new LinkedHashMap<>();
    kinds.put("prefix-1-letter", typist -> typist.firstLetters(1));
    kinds.put("prefix-2-letters", typist -> typist.firstLetters(2));
    kinds.put("prefix-3-letters", typist -> typist.firstLetters(3));
    kinds.put("prefix-as-typed", typist -> q(typist.halfTyped(typist.few())) + ",'prefix':true");
    kinds.put("typos-none-made", typist -> q(typist.few()) + ",'typos':true");
    kinds.put("typos-one-made", typist -> q(typist.misspelt(typist.few())) + ",'typos':true");
    kinds.put("typos-9-letters", typist -> q(typist.nineLetters()) + ",'typos':true");
    kinds.put("most-of-4", typist -> q(typist.withStrays(3, 1)) + ",'match':'most'");
    kinds.put("most-of-8", typist -> q(typist.withStrays(6, 2)) + ",'match':'most'");
    kinds.put(
        "prefix-typos-most",
        typist ->
            q(typist.halfTyped(typist.misspelt(typist.few())))
                + ",'prefix':true,'typos':true,'match':'most'");
    kinds.put("price-ranges", typist -> q(typist.few()) + ",'facets':[{" + PRICE_RANGES + "}]");
    kinds.put("sidebar", Typist::sidebar);
    return kinds;
  }

  /** The title's shortest word, which nearly always has {@link Workload#synonyms}, and others. */
  public String withSynonyms() {
    List<String> words = few();
    words.set(0, Collections.min(someOf(title, 30), Comparator.comparingInt(String::length)));
    return q(words) + ",'synonyms':true";
  }

  /** There are few such starts, so a filter that hardly any listing fails defeats caches. */
  private String firstLetters(int count) {
    String start = someOf(title, 1).getFirst().substring(0, count);
    return q(List.of(start))
        + ",'prefix':true,'filter':{'price':{'gt':0.%d}}"
            .formatted(random.nextInt(100_000, 999_999));
  }

  /** A condition and a price are ticked, and the other choices of each are still counted. */
  private String sidebar() {
    return q(few())
        + ",'filter':{'condition':'new','price':{'gte':10,'lt':50}},'facets':['brand',"
        + "{'field':'condition','ignore_own_filter':true},"
        + ("{" + PRICE_RANGES + ",'ignore_own_filter':true}]");
  }

  private List<String> few() {
    return someOf(title, 1 + random.nextInt(3));
  }

  private List<String> halfTyped(List<String> words) {
    String last = words.removeLast();
    words.add(last.substring(0, 1 + random.nextInt(last.length())));
    return words;
  }

  /** Changes a letter of the longest word, if that may have a typo. */
  private List<String> misspelt(List<String> words) {
    String longest = longest(words);
    if (longest.length() >= 5) {
      int at = random.nextInt(longest.length());
      String slip = longest.substring(0, at) + letter() + longest.substring(at + 1);
      words.set(words.indexOf(longest), slip);
    }
    return words;
  }

  /** The workload's longest words have eight letters. */
  private List<String> nineLetters() {
    StringBuilder word = new StringBuilder(longest(someOf(title + " " + otherTitle, 30)));
    return List.of(word.insert(random.nextInt(word.length() + 1), letter()).toString());
  }

  private List<String> withStrays(int own, int strays) {
    List<String> words = someOf(title, own);
    words.addAll(someOf(otherTitle, strays));
    return words;
  }

  private char letter() {
    return (char) random.nextInt('a', 'z' + 1);
  }

  /** Model numbers, which end in 0, do not count. */
  private static String longest(List<String> words) {
    return words.stream()
        .filter(word -> !word.endsWith("0"))
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }

  private List<String> someOf(String text, int count) {
    List<String> rest = new ArrayList<>(List.of(text.split(" ", -1)));
    List<String> chosen = new ArrayList<>();
    while (chosen.size() < count && !rest.isEmpty()) {
      chosen.add(rest.remove(random.nextInt(rest.size())));
    }
    return chosen;
  }

  private static String q(List<String> words) {
    return "'q':'" + String.join(" ", words) + "'";
  }
}
