package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.text.Alternative;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;
import tessera.index.text.TypedWord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * What the words of a request stand for in one snapshot. How text is cut and respelt is the
 * product's own, and has tests by example. What follows from that for a catalogue is worked out
 * here.
 */
final class Wording {
  /** So many exact matches rule out typos, from analysis 2 on. */
  static final int PLENTY = 10;

  private static final int MAX_WORDS_GUESSED = 64;

  /** For each, the phrases of which a headline needs one. */
  final List<List<List<Term>>> wholeWords = new ArrayList<>();

  private final ParsedQuery query;
  private final SynonymRules rules;
  private final Listings listings;
  private final List<Field> searchedFields;
  private final List<Wanted> inPlace = new ArrayList<>();
  private final List<Wanted> distinct;
  private final Map<String, Term> termsById = new HashMap<>();
  private final List<Wanted> unknown = new ArrayList<>();

  Wording(
      JsonNode request,
      JsonNode synonyms,
      Schema schema,
      Vocabulary vocabulary,
      Listings listings) {
    this.listings = listings;
    searchedFields = schema.fields().stream().filter(Field::searched).toList();
    query =
        schema
            .analysis()
            .parse(request.path("q").asString(""), request.path("prefix").asBoolean(false))
            .withWordForId();
    boolean applies = request.path("synonyms").asBoolean(true);
    rules = new SynonymRules(applies ? synonyms : MissingNode.getInstance(), schema.analysis());
    Map<String, Wanted> byWord = new LinkedHashMap<>();
    for (QueryWord word : query.words()) {
      List<String> starts = inPlace.size() == query.words().size() - 1 ? query.starts() : List.of();
      inPlace.add(
          byWord.computeIfAbsent(
              word.word() + (starts.isEmpty() ? "" : "*"),
              _ -> new Wanted(word, starts, vocabulary)));
    }
    distinct = List.copyOf(byWord.values());
    boolean extended = schema.analysis().isExtended() && !distinct.isEmpty();
    addAlternatives(extended, vocabulary);
    query.wholeWords().forEach(whole -> addWhole(whole, schema.analysis().isRevised(), vocabulary));
    long exact = extended ? countExact() + listings.unheld().exactMatches() : 1;
    boolean typos = request.path("typos").asBoolean(false);
    boolean guesses = exact == 0 && inPlace.size() <= MAX_WORDS_GUESSED;
    if (guesses) {
      guess(typos);
    }
    if (typos && exact < PLENTY) {
      distinct.forEach(Wanted::allowTypos);
    }
    if (guesses) {
      for (int link : query.links()) {
        inPlace.get(link).giveUpFor(inPlace.get(query.firstTellingPlace()));
      }
    }
  }

  List<Wanted> words() {
    return distinct;
  }

  /** The words, as typed, that were guessed at because no listing has them. */
  List<String> unknownWords() {
    return unknown.stream().map(Wanted::typed).toList();
  }

  /** Those of some fields, and that of its id if the query names it. */
  List<Term> terms(Item item, List<Field> fields) {
    List<Term> terms = new ArrayList<>();
    for (Field field : fields) {
      Cell cell = item.cell(field);
      terms.addAll(cell == null ? List.of() : cell.terms());
    }
    Term ofId = termsById.get(item.id());
    if (ofId != null) {
      terms.add(ofId);
    }
    return terms;
  }

  private void addAlternatives(boolean extended, Vocabulary vocabulary) {
    List<Alternative> all = new ArrayList<>(query.alternatives());
    all.addAll(rules.of(query.typed()));
    if (extended && query.unfinished() != null) {
      String start = query.starts().getFirst();
      all.addAll(rules.completing(query.typed(), OptionalInt.empty()));
      rules
          .words()
          .filter(form -> !form.startsWith(start))
          .filter(form -> Plurals.spellings(form).stream().anyMatch(one -> one.startsWith(start)))
          .forEach(
              form ->
                  all.addAll(
                      rules.completing(
                          with(inPlace.size() - 1, form),
                          OptionalInt.of(form.length() - start.length()))));
    }
    for (Alternative start : query.completions()) {
      inPlace
          .subList(start.from(), start.to())
          .forEach(word -> word.addStart(start.words().getFirst()));
    }
    for (Alternative other : all) {
      List<Term> terms = other.words().stream().map(vocabulary::word).toList();
      inPlace.subList(other.from(), other.to()).forEach(word -> word.addAlternative(terms));
    }
    query.ids().forEach(id -> listings.termOfId(id).ifPresent(term -> termsById.put(id, term)));
    termsById
        .values()
        .forEach(term -> distinct.forEach(word -> word.addAlternative(List.of(term))));
  }

  private void addWhole(Alternative whole, boolean inAnyForm, Vocabulary vocabulary) {
    List<List<Term>> phrases = new ArrayList<>();
    phrases.add(whole.words().stream().map(vocabulary::word).toList());
    if (inAnyForm) {
      termsById.values().forEach(term -> phrases.add(List.of(term)));
      Stream.concat(query.alternatives().stream(), rules.of(query.typed()).stream())
          .filter(other -> other.from() <= whole.from() && other.to() >= whole.to())
          .filter(other -> !other.words().equals(query.forms().subList(other.from(), other.to())))
          .forEach(other -> phrases.add(other.words().stream().map(vocabulary::word).toList()));
    }
    wholeWords.add(phrases);
  }

  private long countExact() {
    List<Term> rarest =
        distinct.stream()
            .map(Wanted::clues)
            .min(
                Comparator.comparingLong(
                    terms -> terms.stream().mapToLong(Term::holderCount).sum()))
            .orElseThrow();
    return listings
        .holding(rarest)
        .map(item -> terms(item, searchedFields))
        .filter(terms -> distinct.stream().allMatch(word -> word.isExactlyIn(terms)))
        .limit(PLENTY)
        .count();
  }

  private void guess(boolean typos) {
    unknown.addAll(distinct.stream().filter(this::isUnknown).toList());
    query.allFallbacks().forEach(this::addGuess);
    for (Wanted word : unknown) {
      word.guess(typos);
      int index = inPlace.indexOf(word);
      rules
          .words()
          .filter(meant -> typos && word.isSlipFor(meant))
          .flatMap(meant -> rules.of(with(index, meant)).stream())
          .filter(synonym -> synonym.from() <= index && index < synonym.to())
          .forEach(this::addGuess);
    }
  }

  private boolean isUnknown(Wanted word) {
    return !listings.unheld().words().contains(word.typed())
        && listings
            .holding(word.clues())
            .noneMatch(item -> word.isExactlyIn(terms(item, searchedFields)));
  }

  private void addGuess(Alternative guess) {
    inPlace.subList(guess.from(), guess.to()).forEach(word -> word.addGuess(guess.words()));
  }

  /** The query's words, with one replaced. */
  private List<TypedWord> with(int index, String form) {
    return query.typed().stream()
        .map(
            word ->
                word.counts() && word.place() == index
                    ? new TypedWord(new QueryWord(form, form, true), index, true, word.bound())
                    : word)
        .toList();
  }
}
