package tessera.index.search.request;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.schema.SearchedFields;
import tessera.index.segment.IndexView;
import tessera.index.terms.Term;
import tessera.index.text.Analysis;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Tokens;
import tessera.index.text.WrittenWord;
import tools.jackson.databind.JsonNode;

/** Which listings match: all that a search and an export have in common. Immutable. */
public final class Query {
  static final int MAX_TEXT_CHARS = 10_000;
  private static final int EXCLUDED_KEYWORDS_PER_VALUE = 20;

  private final Schema schema;
  private final SearchedFields searched;
  private final String typed;
  private final QueryOperators operators;
  private final String text;
  private final MatchOptions matchOptions;
  private final ParsedQuery parsed;
  private final List<BytesRef> words;
  private final List<Term> terms;
  private final boolean wordless;
  private final Filter filter;
  private final Slice part;
  private final Optional<Also> givenAlso;
  private final Optional<Similar> similar;
  private final Similar.@Nullable Found found;
  private final Optional<Also> also;

  Query(RequestBody body, Schema schema, Slice part) {
    this(body, schema, part, false);
  }

  /**
   * @param isId whether {@code q} is a listing's id, and so has no operators
   */
  Query(RequestBody body, Schema schema, Slice part, boolean isId) {
    this.schema = schema;
    typed = Analysis.wellFormed(givenText(body));
    searched = searchedBy(body, schema);
    matchOptions = MatchOptions.read(body);
    operators = operatorsOf(body, searched, schema, isId);
    text = operators.words();

    parsed = searched.analysis.parse(text, matchOptions.prefix()).withWordForId();
    words = new ArrayList<>(parsed.words().size());
    terms = new ArrayList<>(parsed.words().size());
    for (String word : new LinkedHashSet<>(parsed.forms())) {
      words.add(new BytesRef(word));
      terms.add(Term.word(words.getLast()));
    }
    similar = Similar.read(body, schema);
    wordless = words.isEmpty() && (!text.isBlank() || seeksNearest());
    Filter asked =
        new Filter(
                operators.within(
                    body.readOnce("scope", schema, null, scope -> Scopes.read(scope, schema))
                        .orElse(List.of())),
                body.readOnce("filter", schema, null, entries -> FilterReader.read(entries, schema))
                    .orElse(List.of()),
                body.readOnce(
                        "exclude",
                        schema,
                        null,
                        entries -> FilterReader.read(entries, schema, Effect.HIDES))
                    .orElse(List.of()))
            .and(ofRules(body, schema));
    filter = similar.isEmpty() ? asked : similar.get().narrow(asked, schema);
    this.part = part;
    givenAlso = Also.read(body, schema);
    found = null;
    also = givenAlso;
    matchOptions.requireFewEnough(parsed, words.size());
  }

  private Query(Query other, Filter filter) {
    this(other, filter, other.found, other.also);
  }

  private Query(Query other, Filter filter, Similar.@Nullable Found found, Optional<Also> also) {
    schema = other.schema;
    operators = other.operators;
    searched = other.searched;
    typed = other.typed;
    text = other.text;
    matchOptions = other.matchOptions;
    parsed = other.parsed;
    words = other.words;
    terms = other.terms;
    wordless = other.wordless;
    this.filter = filter;
    part = other.part;
    givenAlso = other.givenAlso;
    similar = other.similar;
    this.found = found;
    this.also = also;
  }

  /** One with no words. */
  static Query of(Filter filter, Schema schema) {
    RequestBody empty = new RequestBody(Json.MAPPER.createObjectNode(), List.of());
    return new Query(new Query(empty, schema, Slice.WHOLE), filter);
  }

  /** The {@link #text} of a request's query, which takes less than to read all of it. */
  static String textOf(RequestBody body, Schema schema) {
    return operatorsOf(body, searchedBy(body, schema), schema, false).words();
  }

  private static QueryOperators operatorsOf(
      RequestBody body, SearchedFields searched, Schema schema, boolean isId) {
    if (!Preset.isShopper(body)) {
      return QueryOperators.none(givenText(body));
    }
    String typed = Analysis.wellFormed(givenText(body));
    return !isId && QueryOperators.mayBeIn(typed)
        ? QueryOperators.read(typed, searched, schema)
        : QueryOperators.none(typed);
  }

  private static String givenText(RequestBody body) {
    return body.read("q", Query::readText).orElse("");
  }

  private static SearchedFields searchedBy(RequestBody body, Schema schema) {
    return body.read("in", names -> readFields(names, schema)).orElse(schema.searched());
  }

  static List<FilterReader.Entry> ofRules(RequestBody body, Schema schema) {
    return body.read(Ranking.RULES, rules -> FilterReader.readOfRules(rules, schema))
        .orElse(List.of());
  }

  private static String readText(JsonNode value) {
    // Not RequestBody.string: a search box may cut a surrogate pair in half, and analysis skips
    // that.
    RequestBody.require(value.isString(), "must be a string");
    String text = value.stringValue();
    if (text.codePointCount(0, text.length()) > MAX_TEXT_CHARS) {
      throw TOO_LARGE.because("may hold up to " + MAX_TEXT_CHARS + " characters");
    }
    return text;
  }

  private static SearchedFields readFields(JsonNode names, Schema schema) {
    List<Field> named = RequestBody.searchedFields(names, schema);
    RequestBody.require(!named.isEmpty(), "must name a field; leave it out to search them all");
    return schema
        .searched(named)
        .orElseThrow(
            () ->
                INVALID_REQUEST.because(
                    "must name all the headline fields and no other, unless the schema has \"index_by_field\": true, which a re-index can add"));
  }

  /** Where its words are sought. */
  public SearchedFields searched() {
    return searched;
  }

  QueryOperators operators() {
    return operators;
  }

  /** Whether some condition looks for words in stored listings. */
  boolean readsListings() {
    return required().readsListings() || new Condition.Any(exclude()).readsListings();
  }

  /** It can be put in an answer, since half a surrogate pair has become a space. */
  public String asTyped() {
    return typed;
  }

  public List<WrittenWord> writtenWords() {
    return WrittenWord.allIn(typed, Tokens::of);
  }

  /** Without its operators. */
  public String text() {
    return text;
  }

  public MatchOptions matchOptions() {
    return matchOptions;
  }

  public ParsedQuery parsed() {
    return parsed;
  }

  public List<Term> words() {
    return terms;
  }

  /**
   * Whether it has no word, but a vector or other text. That is no request for the whole catalogue.
   */
  public boolean isWordless() {
    return wordless;
  }

  /** What must hold. None of it is an {@code All} or a {@code Not}. */
  public List<Condition> filter() {
    return filter.required;
  }

  /**
   * For a point field, the ring from whose centre distances count. Null for any other field.
   *
   * @param further conditions whose centre goes before the filter's, as that does the scope's. If
   *     the search names no one centre, the first rule that does gives it.
   */
  @Nullable Ring ringOf(Field field, List<Condition> further) {
    if (field.type() != FieldType.POINT) {
      return null;
    }
    Stream<List<Condition>> own = filter.requiredByEach();
    List<List<Ring>> named =
        Stream.concat(
                ringsByEach(Stream.concat(Stream.of(further), own), field).limit(1),
                ringsByEach(filter.requiredByEachRule(), field))
            .toList();
    for (List<Ring> rings : named) {
      if (rings.stream().allMatch(ring -> ring.centre == rings.getLast().centre)) {
        return rings.getLast();
      }
    }
    throw RequestBody.badField(
        field.name(),
        named.isEmpty()
            ? "needs a centre; add {\"near\": [LATITUDE, LONGITUDE]} for it to filter"
            : "has two centres; keep in filter the one that distances count from, and move the other to scope");
  }

  private static Stream<List<Ring>> ringsByEach(Stream<List<Condition>> filters, Field field) {
    return filters
        .map(required -> Condition.Near.within(required, field).toList())
        .filter(rings -> !rings.isEmpty());
  }

  private Condition required() {
    return new Condition.All(filter());
  }

  public boolean filters(Field field) {
    return filter.names(field);
  }

  public Query withoutFilterOn(Field field) {
    return new Query(this, filter.without(field));
  }

  /** Those of its matches for which a further condition holds. */
  public Query and(Condition condition) {
    return new Query(this, filter.and(condition));
  }

  /** Those for which it does not. */
  public Query andNot(Condition condition) {
    return new Query(this, filter.and(new Condition.Not(condition)));
  }

  /** Whether {@code filter} or {@code exclude} has an entry. */
  public boolean isFiltered() {
    return filter.hasMoreThanScope();
  }

  public boolean isScoped() {
    return filter.hasScope();
  }

  /** The same words in the same scope. */
  public Query unfiltered() {
    return new Query(this, filter.scopeAlone());
  }

  /** Just its conditions, with those that its quotes and minus signs make. */
  public Query withoutWords() {
    return of(filter, schema);
  }

  /** What must not hold. None of it is an {@code Any} or a {@code Not}. */
  public List<Condition> exclude() {
    return filter.excluded;
  }

  /** With the nearest, once those have been {@link #found}. */
  public Optional<Also> also() {
    return also;
  }

  /** As it was sent, and so the same in every snapshot. */
  public Optional<Also> givenAlso() {
    return givenAlso;
  }

  public Optional<Similar> similar() {
    return similar;
  }

  /** Whether the listings that are nearest to a vector match too. Its filters decide which. */
  public boolean seeksNearest() {
    return similar.isPresent() && similar.get().limit > 0;
  }

  /** What its {@link #similar} has come to in the snapshot; null until that is known. */
  public Similar.@Nullable Found found() {
    return found;
  }

  Query with(Similar.Found inSnapshot) {
    return new Query(this, filter, inSnapshot, also).withNearest(0);
  }

  /** With one of the lists of {@link Similar.Found#nearest}, if it has them. */
  public Query withNearest(int list) {
    return found == null || found.nearest().isEmpty()
        ? this
        : new Query(this, filter, found, Also.with(givenAlso, found.nearest().get(list), schema));
  }

  public Slice part() {
    return part;
  }

  /** The first release gives up words by the matches that pass the filters, and later ones not. */
  boolean variesByRelease(Schema schema) {
    return matchOptions.most() && isFiltered() && !schema.analysis().isExtended();
  }

  /**
   * How many words and values each segment is asked about. Excluded keywords count for less, since
   * a segment with fewer candidates never looks them up.
   */
  int valueCount() {
    int excluded = 0;
    for (Condition condition : exclude()) {
      excluded +=
          Math.ceilDiv(
              condition.valueCount(),
              condition instanceof Condition.Keywords ? EXCLUDED_KEYWORDS_PER_VALUE : 1);
    }
    return words.size()
        + parsed.alternatives().size()
        + also.map(further -> further.points().size()).orElse(0)
        + Condition.valueCountOf(filter())
        + excluded;
  }

  /**
   * Adds all that decides its matches and their order but for its {@link #fingerprint}: the text as
   * typed, and what a snapshot's schema makes of it. A cursor {@linkplain CursorSynonyms keeps} its
   * synonyms.
   */
  void addMeaningIn(IndexView view, Fingerprint meaning) {
    Schema schema = view.schema();
    meaning.addTypeOf(schema.rank());
    if (words.isEmpty()) {
      return;
    }
    meaning.add(text);
    meaning.add(schema.analysis().version());
    for (Field field : schema.fields()) {
      if (field.searched()) {
        meaning.add(field.ordinal());
        meaning.add(field.headline() ? 1 : 0);
        meaning.add(field.language() == null ? 0 : field.language().name().hashCode());
      }
    }
  }

  /** Identifies what it asks for, in this order, as nodes of earlier releases do. */
  public long fingerprint(Order order) {
    Fingerprint fingerprint = new Fingerprint();
    fingerprint.add(words);
    fingerprint.add(wordless ? 1 : 0);
    fingerprint.addConditions(filter());
    fingerprint.addConditions(exclude());
    if (isScoped()) {
      fingerprint.addConditions(filter.scope());
    }
    if (!searched.areAll()) {
      searched.fields.forEach(field -> fingerprint.add(field.ordinal()));
    }
    givenAlso.ifPresent(further -> further.addTo(fingerprint));
    similar.ifPresent(vector -> vector.addTo(fingerprint));
    fingerprint.add(part.index());
    fingerprint.add(part.count());
    fingerprint.add(order.code());
    matchOptions.addTo(fingerprint, parsed);
    parsed.alternatives().forEach(other -> fingerprint.add(other.words().hashCode()));
    parsed.wholeWords().forEach(whole -> fingerprint.add(whole.words().getFirst().hashCode()));
    return fingerprint.value();
  }
}
