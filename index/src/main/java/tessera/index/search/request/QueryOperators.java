package tessera.index.search.request;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.schema.SearchedFields;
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
  /** What follows the first hyphen of "-new-" or "-Brand New-", but not of "-leather mid-". */
  private static final String CLOSED =
      "(?:\\S{1,%1$d}?|(?!\\p{Ll})(?s:(?!\\s-).){1,%1$d}?)(?<!\\s)\\p{Pd}[^\\s\\p{L}\\p{N}]*+(?!\\S)"
          .formatted(TextConditions.MAX_CHARS);

  /** An operator stands between spaces. So 27" is a size, t-shirt a word and -20 a number. */
  private static final Pattern OPERATOR =
      Pattern.compile(
          "(?U)(?<!\\S)(?:(?<not>-)?[\"“„](?<phrase>(?!\\s)[^\"“”„]{1,%d})[\"”“]|-(?=\\p{L})(?!%s)(?<word>\\p{L}\\S{0,%d}))(?!\\S)"
              .formatted(TextConditions.MAX_CHARS, CLOSED, TextConditions.MAX_CHARS - 1));

  /** A hyphen after these stands for the start of a compound: "Gartentische &amp; -stühle". */
  private static final Set<String> JOINERS =
      Set.of("&", ",", "/", "und", "u.", "oder", "sowie", "bzw", "bzw.");

  /** These mean other things in other fields: "Jordan OG", "Mai Tai". */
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

  static QueryOperators read(String text, SearchedFields searched, Schema schema) {
    List<Field> fields = searched.fields;
    TextConditions conditions = new TextConditions(schema);
    List<FilterReader.Entry> phrases = new ArrayList<>();
    List<FilterReader.Entry> negated = new ArrayList<>();
    StringBuilder words = new StringBuilder();
    Matcher found = OPERATOR.matcher(text);
    for (int count = 0, from = 0, lastMinusEnd = -1;
        count < TextConditions.MAX_COUNT && found.find();
        from = found.start()) {
      String phrase = found.group("phrase");
      String before =
          phrase == null
              ? wordBefore(
                  text.substring(Math.max(from, lastMinusEnd), found.start()), lastMinusEnd >= from)
              : "";
      if (JOINERS.contains(before) || searched.analysis.isAllOf(own -> joins(before, own))) {
        continue;
      }
      boolean isWanted = phrase != null && found.group("not") == null;
      Condition.Text condition =
          isWanted
              ? conditions.of(fields, phrase, true, Effect.SHOWS)
              : conditions.ofMinus(
                  fields.stream().filter(field -> !joins(before, field.language())).toList(),
                  phrase == null ? found.group("word") : phrase,
                  text);
      if (!condition.pattern().words().isEmpty()) {
        (isWanted ? phrases : negated).add(new FilterReader.Entry(count, found.group(), condition));
        lastMinusEnd = isWanted ? -1 : found.end();
        found.appendReplacement(words, isWanted ? Matcher.quoteReplacement(phrase + " ") : "");
      }
      count++;
    }
    return new QueryOperators(found.appendTail(words).toString(), phrases, negated);
  }

  /**
   * The end of a text, if that may be a joiner. One between two minus signs is none: "sofa
   * -leather, -velvet".
   */
  private static String wordBefore(String before, boolean isAfterMinus) {
    Matcher last = LAST_WORD.matcher(before);
    return !last.find() || (isAfterMinus && before.substring(0, last.start()).isBlank())
        ? ""
        : last.group(1).toLowerCase(Locale.ROOT);
  }

  private static boolean joins(String word, @Nullable Language language) {
    return language != null && JOINERS_BY_LANGUAGE.getOrDefault(language, Set.of()).contains(word);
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
