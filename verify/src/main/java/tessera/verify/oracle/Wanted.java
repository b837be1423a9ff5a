package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.text.Alphabets;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;
import tools.jackson.databind.JsonNode;

/**
 * One word of a query, and what counts as having it. Completions and typos are found by trying
 * every word that any listing ever had.
 */
final class Wanted {
  final int letters;
  private final Set<Term> exact = new HashSet<>();
  private final Set<Term> slips = new HashSet<>();
  private final List<List<Term>> synonyms = new ArrayList<>();

  private Wanted(QueryWord word, boolean unfinished, boolean typos, Vocabulary vocabulary) {
    String typed = word.typed();
    int length = typed.codePointCount(0, typed.length());
    letters = word.word().codePointCount(0, word.word().length());
    exact.add(vocabulary.word(word.word()));
    if (unfinished) {
      exact.addAll(vocabulary.words(other -> completes(other, typed, length >= 4)));
    }
    String alphabet = Alphabets.of(typed);
    if (typos && word.spelt() && length >= 5 && length <= 40 && !alphabet.isEmpty()) {
      slips.addAll(vocabulary.words(other -> isSlipFor(typed, other, alphabet)));
    }
  }

  /** The distinct words of a request, given the rules for synonyms as the API takes them. */
  static List<Wanted> allOf(JsonNode request, JsonNode rules, Vocabulary vocabulary) {
    String q = request.path("q").asString("");
    List<QueryWord> words = QueryWord.allOf(q);
    boolean prefix = request.path("prefix").asBoolean(false) && q.equals(q.stripTrailing());
    boolean typos = request.path("typos").asBoolean(false);
    Map<String, Wanted> distinct = new LinkedHashMap<>();
    List<Wanted> inPlace = new ArrayList<>();
    for (QueryWord word : words) {
      boolean unfinished = prefix && inPlace.size() == words.size() - 1 && word.spelt();
      inPlace.add(
          distinct.computeIfAbsent(
              word.word() + (unfinished ? "*" : ""),
              _ -> new Wanted(word, unfinished, typos, vocabulary)));
    }
    if (request.path("synonyms").asBoolean(true)) {
      rules.forEach(rule -> apply(rule, forms(q), inPlace, vocabulary));
    }
    return List.copyOf(distinct.values());
  }

  /** Whether it is among a listing's terms with no typo. */
  boolean isExactlyIn(List<Term> terms) {
    return !Collections.disjoint(exact, terms)
        || (!synonyms.isEmpty() && synonyms.stream().anyMatch(terms::containsAll));
  }

  boolean isIn(List<Term> terms) {
    return isExactlyIn(terms) || (!slips.isEmpty() && !Collections.disjoint(slips, terms));
  }

  /** A listing that has this word has one of these. */
  List<Term> clues() {
    return Stream.of(exact.stream(), slips.stream(), synonyms.stream().map(List::getFirst))
        .flatMap(terms -> terms)
        .toList();
  }

  private static void apply(
      JsonNode rule, List<String> query, List<Wanted> inPlace, Vocabulary vocabulary) {
    boolean mutual = rule.has("words");
    for (JsonNode from : Json.values(rule.path(mutual ? "words" : "from"))) {
      List<String> phrase = forms(from.stringValue());
      for (int at = 0; at + phrase.size() <= query.size(); at++) {
        if (query.subList(at, at + phrase.size()).equals(phrase)) {
          for (JsonNode to : Json.values(rule.path(mutual ? "words" : "to"))) {
            List<Term> terms = forms(to.stringValue()).stream().map(vocabulary::word).toList();
            inPlace.subList(at, at + phrase.size()).forEach(word -> word.synonyms.add(terms));
          }
        }
      }
    }
  }

  private static List<String> forms(String text) {
    return QueryWord.allOf(text).stream().map(QueryWord::word).toList();
  }

  private static boolean completes(String word, String start, boolean inAnySpelling) {
    // No plural changes a first letter, which saves spelling out most words.
    return word.startsWith(start)
        || (inAnySpelling
            && word.charAt(0) == start.charAt(0)
            && anySpelling(word, spelling -> spelling.startsWith(start)));
  }

  private static boolean isSlipFor(String typed, String word, String alphabet) {
    int edits = typed.length() >= 9 ? 2 : 1;
    return mayBeNear(typed, word, edits)
        && word.chars().allMatch(letter -> alphabet.indexOf(letter) >= 0)
        && anySpelling(
            word, spelling -> distance(typed.toCharArray(), spelling.toCharArray()) <= edits);
  }

  /**
   * Each letter that was not typed takes an edit, unless a plural lacks it: it is one of the last
   * two, or a vowel of mouse, goose, foot or tooth.
   */
  private static boolean mayBeNear(String typed, String word, int edits) {
    int strangers = 0;
    for (int at = 0; at < word.length() - 2; at++) {
      char letter = word.charAt(at);
      strangers += letter != 'o' && letter != 'u' && typed.indexOf(letter) < 0 ? 1 : 0;
    }
    return strangers <= edits;
  }

  /** Letters added, dropped, changed, or swapped with a neighbour; none is edited twice. */
  private static int distance(char[] a, char[] b) {
    int[][] d = new int[a.length + 1][b.length + 1];
    for (int i = 0; i <= a.length; i++) {
      for (int j = 0; j <= b.length; j++) {
        if (i == 0 || j == 0) {
          d[i][j] = i + j;
          continue;
        }
        int changed = d[i - 1][j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1);
        d[i][j] = Math.min(changed, Math.min(d[i - 1][j], d[i][j - 1]) + 1);
        if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
          d[i][j] = Math.min(d[i][j], d[i - 2][j - 2] + 1);
        }
      }
    }
    return d[a.length][b.length];
  }

  private static boolean anySpelling(String word, Predicate<String> test) {
    return Plurals.spellings(word).stream().anyMatch(test);
  }
}
