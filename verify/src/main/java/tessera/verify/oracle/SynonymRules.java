package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.text.Analysis;
import tessera.index.text.Compounds;
import tessera.index.text.Language;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonym;
import tessera.index.text.SynonymPhrase;
import tessera.index.text.TypedWord;
import tools.jackson.databind.JsonNode;

/** The rules for synonyms, as the API takes them. Each question goes through them all. */
final class SynonymRules {
  private static final int MAX_WORDS = 8;

  /** Words run together, and the offsets at which they were apart, or in a rule may be. */
  private record Joined(String text, Set<Integer> gaps) {
    boolean fits(Joined phrase) {
      return gaps.stream()
          .allMatch(gap -> gap == phrase.text.length() || phrase.gaps.contains(gap));
    }
  }

  /** A phrase that has synonyms, in each of the forms that the questions need. */
  private record Phrase(
      List<String> forms,
      List<Joined> listed,
      Spelling spelling,
      List<String> synonyms,
      @Nullable Language language) {}

  private record Source(JsonNode rules, Analysis ofSchema, Analysis analysis) {}

  /** Reading thousands of rules takes far longer than a search, so the latest are kept. */
  private static final Map<Source, SynonymRules> LATEST = new ConcurrentHashMap<>();

  private static final int MAX_KEPT = 16;

  private final Analysis analysis;
  private final List<Phrase> phrases = new ArrayList<>();

  /** Rules are read by the schema's analysis, and queries by that of the fields searched. */
  static SynonymRules read(JsonNode rules, Analysis ofSchema, Analysis analysis) {
    SynonymRules read = LATEST.get(new Source(rules, ofSchema, analysis));
    if (read == null) {
      if (LATEST.size() >= MAX_KEPT) {
        LATEST.clear();
      }
      read = new SynonymRules(rules, ofSchema, analysis);
      LATEST.put(new Source(rules.deepCopy(), ofSchema, analysis), read);
    }
    return read;
  }

  private SynonymRules(JsonNode rules, Analysis ofSchema, Analysis analysis) {
    this.analysis = analysis;
    for (JsonNode rule : rules) {
      Language language = rule.has("language") ? Language.of(rule.get("language")) : null;
      if (language != null && !analysis.languages().contains(language)) {
        continue;
      }
      Analysis own = ofSchema.narrowedTo(language);
      Language only = analysis.mixesLanguages() ? language : null;
      List<String> synonyms =
          texts(rule, "to", own).stream()
              .map(text -> only == null ? text : SynonymPhrase.confined(text, only))
              .toList();
      for (String text : texts(rule, "from", own)) {
        ParsedQuery phrase = own.parse(text, false);
        phrases.add(
            new Phrase(
                forms(phrase.typed()),
                listed(phrase.typed()).toList(),
                new Spelling(phrase, _ -> List.of()),
                synonyms,
                language));
      }
    }
  }

  /** The synonyms of each part of a query that is a rule's phrase, in any spelling. */
  List<Synonym> of(ParsedQuery query) {
    List<Synonym> found = of(query.typed());
    found.addAll(bySpelling(new Spelling(query, _ -> List.of()), false));
    return found.stream().distinct().toList();
  }

  /** Those of the phrases that an unfinished query ends in the start of. */
  List<Synonym> completing(ParsedQuery query) {
    if (!analysis.isExtended()) {
      return List.of();
    }
    List<Synonym> found = bySpelling(new Spelling(query, _ -> List.of()), true);
    if (query.unfinished() != null) {
      found.addAll(completing(query.typed()));
    }
    return found.stream().distinct().toList();
  }

  /** Takes, for the place of each word, the words of the rules that it may be a slip for. */
  List<Synonym> despiteTypos(ParsedQuery query, IntFunction<List<String>> meant) {
    var spelling = new Spelling(query, meant);
    List<Synonym> found = bySpelling(spelling, false);
    found.addAll(bySpelling(spelling, true));
    for (int place = 0; place < query.words().size(); place++) {
      for (String word : meant.apply(place)) {
        List<TypedWord> corrected = with(query.typed(), place, word);
        found.addAll(of(corrected));
        if (query.unfinished() != null && place < query.words().size() - 1) {
          found.addAll(completing(corrected));
        }
      }
    }
    return found;
  }

  /** The ways in which a listing may have a synonym's words run together. */
  List<List<String>> asOneWord(ParsedQuery synonym) {
    return analysis.isExtended()
        ? listed(synonym.typed()).map(one -> List.of(one.text)).toList()
        : List.of();
  }

  private List<Synonym> bySpelling(Spelling query, boolean ofStarts) {
    List<Synonym> found = new ArrayList<>();
    for (Phrase phrase : phrases) {
      if (!analysis.mixesLanguages()) {
        found.addAll(query.replace(phrase.spelling, ofStarts, phrase.synonyms));
        continue;
      }
      List<Synonym> plain =
          query.within(List.of()).replace(phrase.spelling, ofStarts, phrase.synonyms);
      found.addAll(plain);
      for (Language language : analysis.languages()) {
        for (Synonym one :
            query.within(List.of(language)).replace(phrase.spelling, ofStarts, phrase.synonyms)) {
          if (!plain.contains(one) && (phrase.language == null || phrase.language == language)) {
            String text =
                phrase.language == null ? SynonymPhrase.confined(one.text(), language) : one.text();
            found.add(new Synonym(one.from(), one.to(), text, one.beside()));
          }
        }
      }
    }
    return found;
  }

  List<Synonym> completing(List<TypedWord> words) {
    String start = words.getLast().word().typed();
    List<Synonym> found = completing(words, OptionalInt.empty());
    words()
        .filter(form -> !form.startsWith(start))
        .filter(form -> Plurals.spellings(form).stream().anyMatch(one -> one.startsWith(start)))
        .forEach(
            form ->
                found.addAll(
                    completing(
                        with(words, words.getLast().place(), form),
                        OptionalInt.of(form.length() - start.length()))));
    return found;
  }

  /** Some words, with one replaced. */
  static List<TypedWord> with(List<TypedWord> words, int index, String form) {
    return words.stream()
        .map(
            word ->
                word.counts() && word.place() == index
                    ? new TypedWord(new QueryWord(form, form, true), index, true, word.bound())
                    : word)
        .toList();
  }

  /** The synonyms of each range of some words that is a rule's phrase as it is written. */
  List<Synonym> of(List<TypedWord> words) {
    return where(
        words,
        range ->
            analysis.isExtended()
                ? anyPair(
                    joined(range, false, true),
                    (typed, listed) -> typed.text.equals(listed.text) && typed.fits(listed))
                : phrase -> forms(range).equals(phrase.forms));
  }

  /**
   * Those of each range that ends the words and is the start of a rule's phrase.
   *
   * @param untyped if present, the last word is whole, and so much longer than what was typed
   */
  private List<Synonym> completing(List<TypedWord> words, OptionalInt untyped) {
    BiPredicate<Joined, Joined> starts =
        (typed, listed) ->
            typed.text.length() - untyped.orElse(0) >= 4
                && listed.text.startsWith(typed.text)
                && typed.fits(listed)
                && (untyped.isEmpty() || new Joined("", Set.of(typed.text.length())).fits(listed));
    return where(
        words,
        range ->
            range.getLast().equals(words.getLast())
                ? anyPair(joined(range, false, false), starts)
                : _ -> false);
  }

  /** Every word of a phrase that has synonyms, in every spelling. */
  Stream<String> words() {
    return phrases.stream().flatMap(phrase -> phrase.spelling.words());
  }

  /**
   * @param applying says of a range which phrases it stands for
   */
  private List<Synonym> where(
      List<TypedWord> words, Function<List<TypedWord>, Predicate<Phrase>> applying) {
    List<List<TypedWord>> ranges = new ArrayList<>();
    for (List<TypedWord> all : readings(words)) {
      for (int from = 0; from < all.size(); from++) {
        for (int to = from + 1; to <= Math.min(all.size(), from + MAX_WORDS); to++) {
          ranges.add(all.subList(from, to));
        }
      }
    }
    List<Synonym> found = new ArrayList<>();
    List<Predicate<Phrase>> tests =
        phrases.isEmpty() ? List.of() : ranges.stream().map(applying).toList();
    for (Phrase phrase : phrases) {
      for (int i = 0; i < ranges.size(); i++) {
        if (tests.get(i).test(phrase)) {
          int from = ranges.get(i).getFirst().place();
          int to = from + forms(ranges.get(i)).size();
          phrase.synonyms.forEach(synonym -> found.add(new Synonym(from, to, synonym, "")));
        }
      }
    }
    return found;
  }

  private static List<String> texts(JsonNode rule, String side, Analysis analysis) {
    return Json.values(rule.path(rule.has("words") ? "words" : side)).stream()
        .map(JsonNode::stringValue)
        .filter(phrase -> !analysis.parse(phrase, false).words().isEmpty())
        .toList();
  }

  private static Predicate<Phrase> anyPair(List<Joined> typed, BiPredicate<Joined, Joined> test) {
    return phrase -> {
      for (Joined one : phrase.listed) {
        for (Joined own : typed) {
          if (test.test(own, one)) {
            return true;
          }
        }
      }
      return false;
    };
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
