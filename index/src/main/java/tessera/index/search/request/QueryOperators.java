package tessera.index.search.request;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.text.Language;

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

  /** A hyphen after these stands for the start of a compound: "Gartentische &amp; -stühle". */
  private static final Set<String> JOINERS =
      Set.of("&", ",", "/", "und", "u.", "oder", "sowie", "bzw", "bzw.");

  /** These mean other things elsewhere: "Jordan OG", "Mai Tai". */
  private static final Map<Language, Set<String>> JOINERS_BY_LANGUAGE =
      Map.of(
          Language.DUTCH,
          Set.of("en", "of"),
          Language.SWEDISH,
          Set.of("och", "eller"),
          Language.DANISH,
          Set.of("og", "eller"),
          Language.NORWEGIAN,
          Set.of("og", "eller"),
          Language.FINNISH,
          Set.of("ja", "tai"));

  private static final Pattern LAST_WORD = Pattern.compile("(?U)([&,/]|\\b\\w{1,5}+\\.?)\\s++\\z");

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
              true,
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
          || !followsJoiner(
              text.substring(Math.max(from, lastMinusEnd), operator.start()),
              lastMinusEnd >= from,
              schema)) {
        return true;
      }
    }
    return false;
  }

  /** One that only joins two minus signs does not count: "sofa -leather, -velvet". */
  private static boolean followsJoiner(String before, boolean isAfterMinus, Schema schema) {
    Matcher last = LAST_WORD.matcher(before);
    if (!last.find() || (isAfterMinus && before.substring(0, last.start()).isBlank())) {
      return false;
    }
    String word = last.group(1).toLowerCase(Locale.ROOT);
    return JOINERS.contains(word)
        || schema.analysis().languages().stream()
            .anyMatch(
                language -> JOINERS_BY_LANGUAGE.getOrDefault(language, Set.of()).contains(word));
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
