package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tessera.index.text.Alternative;
import tessera.index.text.Analysis;
import tessera.index.text.Compounds;
import tessera.index.text.Plurals;
import tessera.index.text.TypedWord;
import tools.jackson.databind.JsonNode;

/** The rules for synonyms, as the API takes them. Each question goes through them all. */
record SynonymRules(JsonNode rules, Analysis analysis) {
  private static final int MAX_WORDS = 8;

  /** Words run together, and the offsets at which they were apart, or in a rule may be. */
  private record Joined(String text, Set<Integer> gaps) {
    boolean fits(Joined phrase) {
      return gaps.stream()
          .allMatch(gap -> gap == phrase.text.length() || phrase.gaps.contains(gap));
    }
  }

  /** The synonyms of each range of some words that is a rule's phrase. */
  List<Alternative> of(List<TypedWord> words) {
    return where(
        words,
        (range, phrase) ->
            analysis.isExtended()
                ? anyPair(
                    joined(range, false, true),
                    phrase,
                    (typed, listed) -> typed.text.equals(listed.text) && typed.fits(listed))
                : forms(range).equals(forms(phrase)));
  }

  /**
   * Those of each range that ends the words and is the start of a rule's phrase.
   *
   * @param untyped if present, the last word is whole, and so much longer than what was typed
   */
  List<Alternative> completing(List<TypedWord> words, OptionalInt untyped) {
    BiPredicate<Joined, Joined> starts =
        (typed, listed) ->
            typed.text.length() - untyped.orElse(0) >= 4
                && listed.text.startsWith(typed.text)
                && typed.fits(listed)
                && (untyped.isEmpty() || new Joined("", Set.of(typed.text.length())).fits(listed));
    return where(
        words,
        (range, phrase) ->
            range.getLast().equals(words.getLast())
                && anyPair(joined(range, false, false), phrase, starts));
  }

  /** Every word of a phrase that has synonyms. */
  Stream<String> words() {
    return rules
        .valueStream()
        .flatMap(rule -> phrases(rule, "from").stream())
        .flatMap(phrase -> forms(phrase).stream());
  }

  private List<Alternative> where(
      List<TypedWord> words, BiPredicate<List<TypedWord>, List<TypedWord>> applies) {
    List<List<TypedWord>> ranges = new ArrayList<>();
    for (List<TypedWord> all : readings(words)) {
      for (int from = 0; from < all.size(); from++) {
        for (int to = from + 1; to <= Math.min(all.size(), from + MAX_WORDS); to++) {
          ranges.add(all.subList(from, to));
        }
      }
    }
    List<Alternative> found = new ArrayList<>();
    for (JsonNode rule : rules) {
      for (List<TypedWord> phrase : phrases(rule, "from")) {
        for (List<TypedWord> range : ranges) {
          if (applies.test(range, phrase)) {
            int from = range.getFirst().place();
            addSynonyms(rule, from, from + forms(range).size(), found);
          }
        }
      }
    }
    return found;
  }

  private void addSynonyms(JsonNode rule, int from, int to, List<Alternative> found) {
    for (List<TypedWord> synonym : phrases(rule, "to")) {
      found.add(new Alternative(from, to, forms(synonym)));
      if (analysis.isExtended()) {
        listed(synonym).forEach(one -> found.add(new Alternative(from, to, List.of(one.text))));
      }
    }
  }

  private List<List<TypedWord>> phrases(JsonNode rule, String side) {
    return Json.values(rule.path(rule.has("words") ? "words" : side)).stream()
        .map(phrase -> analysis.parse(phrase.stringValue(), false).typed())
        .filter(phrase -> !phrase.isEmpty() && forms(phrase).size() <= MAX_WORDS)
        .toList();
  }

  private static boolean anyPair(
      List<Joined> typed, List<TypedWord> phrase, BiPredicate<Joined, Joined> test) {
    return listed(phrase).anyMatch(one -> typed.stream().anyMatch(own -> test.test(own, one)));
  }

  private static Stream<Joined> listed(List<TypedWord> phrase) {
    return readings(phrase).stream().flatMap(words -> joined(words, true, true).stream());
  }

  /** With the stop words, and without. */
  private static List<List<TypedWord>> readings(List<TypedWord> words) {
    List<TypedWord> counted = words.stream().filter(TypedWord::counts).toList();
    return counted.size() == words.size() ? List.of(words) : List.of(words, counted);
  }

  private static List<String> forms(List<TypedWord> words) {
    return words.stream().filter(TypedWord::counts).map(typed -> typed.word().word()).toList();
  }

  /** Each word in the singular; and if there are several, each as it was typed. */
  private static List<Joined> joined(List<TypedWord> words, boolean ofRule, boolean finished) {
    List<Joined> all = new ArrayList<>();
    for (boolean asTyped : words.size() == 1 ? List.of(false) : List.of(false, true)) {
      String text = "";
      Set<Integer> gaps = new HashSet<>();
      for (int i = 0; i < words.size(); i++) {
        boolean keepsEnding = asTyped || (!finished && i == words.size() - 1);
        String form = words.get(i).word().word();
        boolean digitBefore = i > 0 && isDigit(text.charAt(text.length() - 1));
        boolean digitAfter = isDigit(form.charAt(0));
        if (i > 0 && (ofRule || !(words.get(i - 1).bound() || digitBefore || digitAfter))) {
          gaps.add(text.length());
        }
        text += digitBefore && digitAfter ? " " : "";
        if (ofRule && !Compounds.partsOf(form).isEmpty()) {
          gaps.add(text.length() + Compounds.partsOf(form).getFirst().length());
        }
        text += keepsEnding ? words.get(i).word().typed() : form;
      }
      all.add(new Joined(asTyped && finished ? Plurals.fold(text) : text, gaps));
    }
    return all;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
