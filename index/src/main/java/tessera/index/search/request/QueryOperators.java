package tessera.index.search.request;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * A shopper's {@code q}, with its quotes and minus signs read. A search box refuses nothing, so
 * whatever is no operator, or is past the limits of one, is ordinary text.
 *
 * @param words what is left to be matched, which has the words of the phrases too
 * @param phrases those that a match must have, each named as it was typed
 * @param negated the words and phrases that it must not have
 */
record QueryOperators(
    String words, List<FilterReader.Entry> phrases, List<FilterReader.Entry> negated) {
  /** An operator stands between spaces. So 27" is a size, t-shirt a word and -20 a number. */
  private static final Pattern OPERATOR =
      Pattern.compile(
          "(?U)(?<!\\S)(?:(?<not>-)?[\"“„](?<phrase>(?!\\s)[^\"“”„]{1,%d})[\"”“]|-(?<word>\\p{L}\\S{0,%d}))(?!\\S)"
              .formatted(TextConditions.MAX_CHARS, TextConditions.MAX_CHARS - 1));

  /** "And" and "or" in the languages that leave out the start of a compound. */
  private static final String JOINER =
      "(?:[&,/]|\\b(?:und|oder|sowie|u\\.|bzw\\.?|en|och|og|eller|ja|tai))";

  /** A hyphen after these stands for the start of a compound: "Gartentische &amp; -stühle". */
  private static final Pattern CONJUNCTION = Pattern.compile("(?Ui)" + JOINER + "\\s++\\z");

  /** Unless they only join two minus signs: "sofa -leather, -velvet". */
  private static final Pattern LIST_GOES_ON = Pattern.compile("(?Ui)\\s++(?:" + JOINER + "\\s++)?");

  static QueryOperators none(String text) {
    return new QueryOperators(text, List.of(), List.of());
  }

  static QueryOperators read(String text, List<Field> fields, Schema schema) {
    TextConditions conditions = new TextConditions(schema);
    List<FilterReader.Entry> phrases = new ArrayList<>();
    List<FilterReader.Entry> negated = new ArrayList<>();
    StringBuilder words = new StringBuilder();
    Matcher found = OPERATOR.matcher(text);
    for (int i = 0, lastMinusEnd = -1;
        i < TextConditions.MAX_COUNT && findNext(found, text, lastMinusEnd, schema);
        i++) {
      String phrase = found.group("phrase");
      boolean isWanted = phrase != null && found.group("not") == null;
      Condition.Text condition =
          conditions.of(
              fields,
              phrase == null ? found.group("word") : phrase,
              phrase != null || !schema.matchesAsPreviousRelease(),
              isWanted ? Effect.SHOWS : Effect.HIDES);
      if (!condition.pattern().words().isEmpty()) {
        (isWanted ? phrases : negated).add(new FilterReader.Entry(i, found.group(), condition));
        lastMinusEnd = isWanted ? -1 : found.end();
        found.appendReplacement(words, isWanted ? Matcher.quoteReplacement(phrase + " ") : "");
      }
    }
    return new QueryOperators(found.appendTail(words).toString(), phrases, negated);
  }

  private static boolean findNext(Matcher operator, String text, int lastMinusEnd, Schema schema) {
    for (int from = 0; operator.find(); from = operator.start()) {
      if (operator.group("word") == null
          || schema.matchesAsPreviousRelease()
          || (lastMinusEnd >= 0
              && LIST_GOES_ON.matcher(text).region(lastMinusEnd, operator.start()).matches())
          || !CONJUNCTION.matcher(text).region(from, operator.start()).find()) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty() {
    return phrases.isEmpty() && negated.isEmpty();
  }

  /** False for most texts, and quickly. */
  static boolean mayBeIn(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '-' || c == '"' || c == '“' || c == '„') {
        return true;
      }
    }
    return false;
  }

  /**
   * They narrow a scope, so that no listing which they rule out keeps a search from falling back.
   */
  List<FilterReader.Entry> within(List<FilterReader.Entry> scope) {
    if (isEmpty()) {
      return scope;
    }
    List<FilterReader.Entry> all = new ArrayList<>(scope);
    all.addAll(phrases);
    negated.forEach(
        entry ->
            all.add(
                new FilterReader.Entry(
                    entry.order(), entry.name(), new Condition.Not(entry.condition()))));
    return all;
  }
}
