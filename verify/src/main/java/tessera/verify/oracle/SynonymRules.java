package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tessera.index.text.Alternative;
import tessera.index.text.Analysis;
import tools.jackson.databind.JsonNode;

/** The rules for synonyms, as the API takes them. Each question goes through them all. */
record SynonymRules(JsonNode rules, Analysis analysis) {
  private static final int MAX_WORDS = 8;

  /** The synonyms of each range of some words that is a rule's phrase. */
  List<Alternative> of(List<String> words) {
    return where(words, (range, phrase) -> spelling(range).equals(spelling(phrase)));
  }

  /** Those of each range that ends the words and is the start of a rule's phrase. */
  List<Alternative> completing(List<String> words) {
    return where(
            words,
            (range, phrase) ->
                spelling(range).length() >= 4 && spelling(phrase).startsWith(spelling(range)))
        .stream()
        .filter(synonym -> synonym.to() == words.size())
        .toList();
  }

  /** Every word of a phrase that has synonyms. */
  Stream<String> words() {
    return rules
        .valueStream()
        .flatMap(rule -> phrases(rule, "from").stream())
        .flatMap(List::stream);
  }

  private List<Alternative> where(
      List<String> words, BiPredicate<List<String>, List<String>> applies) {
    List<Alternative> found = new ArrayList<>();
    for (JsonNode rule : rules) {
      for (List<String> phrase : phrases(rule, "from")) {
        for (int from = 0; from < words.size(); from++) {
          for (int to = from + 1; to <= Math.min(words.size(), from + MAX_WORDS); to++) {
            if (applies.test(words.subList(from, to), phrase)) {
              addSynonyms(rule, from, to, found);
            }
          }
        }
      }
    }
    return found;
  }

  private void addSynonyms(JsonNode rule, int from, int to, List<Alternative> found) {
    for (List<String> synonym : phrases(rule, "to")) {
      found.add(new Alternative(from, to, synonym));
      if (analysis.isExtended()) {
        found.add(new Alternative(from, to, List.of(spelling(synonym))));
      }
    }
  }

  private List<List<String>> phrases(JsonNode rule, String side) {
    return Json.values(rule.path(rule.has("words") ? "words" : side)).stream()
        .map(phrase -> analysis.parse(phrase.stringValue(), false).forms())
        .filter(phrase -> !phrase.isEmpty() && phrase.size() <= MAX_WORDS)
        .toList();
  }

  /** From analysis 2 on, only a space between two numbers makes a difference. */
  private String spelling(List<String> phrase) {
    String spaced = String.join(" ", phrase);
    return analysis.isExtended() && phrase.size() > 1
        ? spaced.replaceAll("(?<!\\d) | (?!\\d)", "")
        : spaced;
  }
}
