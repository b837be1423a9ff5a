package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tools.jackson.databind.JsonNode;

/** Which listings a request's {@code q}, {@code filter} and {@code exclude} select. */
final class Selection {
  private static final int ENOUGH_MATCHES = 10;
  private static final int MAX_SHORT_WORDS = 5;

  private final Vocabulary vocabulary;
  private final Listings listings;
  private final Groups groups;
  private final Set<String> named;
  private final boolean isWordless;
  private final List<Field> searchedFields;
  private final List<Field> headlineFields;
  private final Wording wording;
  private final List<Wanted> words;
  private final Set<Term> telling = new HashSet<>();

  /** By a listing's telling terms, searched and in the headline. Most matches share theirs. */
  private final Map<List<List<Term>>, Nearness> nearnessByTerms = new HashMap<>();

  private final boolean most;
  private final boolean countsWithinFilters;
  private final Analysis analysis;

  /** Once a word is given up, more are until so many listings have the rest. */
  private final int candidates;

  private final List<Predicate<Item>> conditions = new ArrayList<>();

  /** Every listing that meets the conditions has at least one term of each of these lists. */
  private final List<List<Term>> required = new ArrayList<>();

  Selection(
      JsonNode request,
      JsonNode synonyms,
      Filters filters,
      Vocabulary vocabulary,
      Listings all,
      boolean countsWithinFilters) {
    Schema schema = filters.schema();
    this.countsWithinFilters = countsWithinFilters;
    this.vocabulary = vocabulary;
    listings = Scoped.of(all, request, schema);
    groups = new Groups(request, schema);
    searchedFields = Searched.by(request, schema).fields();
    headlineFields = searchedFields.stream().filter(Field::headline).toList();

    String query = new Phrases(schema).read(request).words();
    wording = new Wording(request, synonyms, schema, vocabulary, listings);
    words = wording.words();
    words.stream().flatMap(Wanted::terms).forEach(telling::add);
    wording.wholeWords.stream().flatMap(List::stream).forEach(telling::addAll);
    most = request.path("match").asString("all").equals("most") && !words.isEmpty();
    analysis = schema.analysis();
    candidates =
        Math.max(
            ENOUGH_MATCHES,
            Scoring.isAskedFor(request)
                ? Scoring.window(request, words.size() > MAX_SHORT_WORDS)
                : 0);
    isWordless = words.isEmpty() && (!query.isBlank() || Similarity.retrieves(request));
    named = Set.copyOf(Similarity.namedBy(request));
    conditions.add(item -> !Similarity.isSource(item, request));

    for (Map.Entry<String, JsonNode> entry : request.path("filter").properties()) {
      conditions.add(filters.entry(entry.getKey(), entry.getValue()));
      schema
          .field(entry.getKey())
          .filter(field -> field.type() == FieldType.KEYWORD && !entry.getValue().isObject())
          .ifPresent(field -> required.add(keywords(field, entry.getValue())));
      if (entry.getKey().equals("id") && !entry.getValue().isObject()) {
        required.add(
            Json.values(entry.getValue()).stream()
                .flatMap(id -> listings.termOfId(id.asString()).stream())
                .toList());
      }
    }
    for (Map.Entry<String, JsonNode> entry : request.path("exclude").properties()) {
      conditions.add(filters.negated().entry(entry.getKey(), entry.getValue()).negate());
    }
  }

  List<String> uncommonWords() {
    return wording.uncommonWords();
  }

  List<String> unknownWords() {
    return wording.unknownWords();
  }

  /** As typed. */
  List<String> missingWords(Item item) {
    List<Term> terms = wording.terms(item, searchedFields);
    return words.stream().filter(word -> !word.isIn(terms)).map(Wanted::typed).toList();
  }

  /** Whether some text of a field has, by itself, any of the words. */
  boolean hasAWord(String text, Field field) {
    List<Term> terms = termsOf(text, field);
    if (field.headline()) {
      terms.addAll(wording.inHeadline(terms));
    }
    return words.stream().anyMatch(word -> word.isIn(terms));
  }

  /** The same, but part of a phrase will do. */
  boolean hasPartOfAWord(String text, Field field) {
    List<Term> terms = termsOf(text, field);
    return words.stream().anyMatch(word -> word.isPartlyIn(terms));
  }

  boolean isUnfinished() {
    return wording.isUnfinished();
  }

  /** The last that was typed so. */
  Optional<Wanted> wordTyped(String folded) {
    return words.reversed().stream().filter(word -> word.typed().equals(folded)).findFirst();
  }

  List<Term> termsOf(Item item) {
    return wording.terms(item, searchedFields);
  }

  List<Term> termsOf(String text, Field field) {
    List<Term> terms = new ArrayList<>();
    if (searchedFields.contains(field)) {
      analysis.indexWords(
          text, field.language(), word -> terms.add(vocabulary.word(word.utf8ToString())));
    }
    return terms;
  }

  /** In no set order. */
  List<Match> matches() {
    List<Match> matches = new ArrayList<>(isWordless ? List.of() : byWords());
    if (!named.isEmpty()) {
      Set<String> others = new HashSet<>(named);
      matches.forEach(match -> others.remove(match.item().id()));
      List<Term> ids = others.stream().flatMap(id -> listings.termOfId(id).stream()).toList();
      listings
          .holding(List.of(ids), List.of(), 0)
          .filter(item -> others.contains(item.id()) && holdsForAll(item))
          .forEach(item -> matches.add(new Match(item, Nearness.NAMED)));
    }
    return matches;
  }

  private List<Match> byWords() {
    int mayLack = most ? wordsGivenUp() : 0;
    return listings
        .holding(required, Wanted.cluesOfEach(words), mayLack)
        .filter(this::holdsForAll)
        .map(item -> new Match(item, nearness(item)))
        .filter(match -> match.nearness().wordsLacked() <= mayLack)
        .filter(match -> mayLack == 0 || wording.hasTellingWord(termsOf(match.item())))
        .toList();
  }

  /** Where the filters have no say in this, they can only take matches away. */
  private int wordsGivenUp() {
    return haveEnough(ENOUGH_MATCHES, 0)
        ? 0
        : IntStream.range(1, words.size() - 1)
            .filter(mayLack -> haveEnough(candidates, mayLack))
            .findFirst()
            .orElse(words.size() - 1);
  }

  private boolean haveEnough(int enough, int mayLack) {
    Stream<Item> having =
        listings
            .holding(List.of(), Wanted.cluesOfEach(words), mayLack)
            .filter(item -> (!countsWithinFilters || holdsForAll(item)) && lacked(item) <= mayLack);
    return groups.count(having, enough) == enough;
  }

  private boolean holdsForAll(Item item) {
    for (Predicate<Item> condition : conditions) {
      if (!condition.test(item)) {
        return false;
      }
    }
    return true;
  }

  private int lacked(Item item) {
    List<Term> terms = wording.terms(item, searchedFields);
    int lacked = 0;
    for (Wanted word : words) {
      lacked += word.isIn(terms) ? 0 : 1;
    }
    return wording.hasTellingWord(terms) ? lacked : words.size();
  }

  private Nearness nearness(Item item) {
    return words.isEmpty()
        ? Nearness.PERFECT
        : nearnessByTerms.computeIfAbsent(
            List.of(tellingTerms(item, searchedFields), tellingTerms(item, headlineFields)),
            terms -> Nearness.of(words, wording.wholeWords, terms.getFirst(), terms.getLast()));
  }

  private List<Term> tellingTerms(Item item, List<Field> fields) {
    List<Term> terms = wording.terms(item, fields);
    terms.retainAll(telling);
    return terms;
  }

  private List<Term> keywords(Field field, JsonNode wanted) {
    return Json.values(wanted).stream().map(value -> vocabulary.keyword(field, value)).toList();
  }
}
