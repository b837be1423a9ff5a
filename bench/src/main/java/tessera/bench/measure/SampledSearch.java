package tessera.bench.measure;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.text.Alternative;
import tessera.index.text.Analysis;
import tessera.index.text.ParsedQuery;
import tessera.index.text.WordGuesses;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Page;
import tessera.verify.oracle.Unheld;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What an oracle of the watched listings alone can tell of one search in one snapshot. */
record SampledSearch(Oracle oracle, Watch watch, long snapshot, ObjectNode search) {
  /** With fewer matches, {@code most} gives up all the words that it can. */
  private static final int ENOUGH_MATCHES = 10;

  /** The answer if no other listing bears on the words. */
  ObjectNode answer() {
    return answer(Unheld.NONE);
  }

  /** The answer for each thing that may be true of the other listings. One of them is right. */
  Stream<ObjectNode> possibleAnswers() {
    Stream<Unheld> matching =
        confines(search.path("q").asString(""))
            ? Stream.empty()
            : Stream.concat(withCommonWords(Unheld.ONE_MATCH), Stream.of(Unheld.PLENTY));
    return Stream.concat(withoutExactMatches(), matching).map(this::answer);
  }

  /** Whether a guess at a word may find listings that are not watched. */
  boolean mayFindOthers() {
    return !watch.confines(search.deepCopy().without("q").toString())
        && (!oracle.unknownWords(snapshot, search).isEmpty() || othersMayHaveEachWord());
  }

  /** They may have a watched word as two others, or joined to its neighbour. */
  private boolean othersMayHaveEachWord() {
    ParsedQuery query = query();
    List<Alternative> open = openGuesses(query);
    IntPredicate isOpen =
        place -> !confines(query.words().get(place).typed()) || !over(place, open).isEmpty();
    IntStream places = IntStream.range(0, query.words().size());
    return !open.isEmpty()
        && (search.has("match") ? places.anyMatch(isOpen) : places.allMatch(isOpen));
  }

  /**
   * Queries whose exact matches include every match that is not watched. None if there can be no
   * such match, or if more than the words decides which there are.
   */
  List<String> queriesForOthers() {
    if (Stream.of("typos", "prefix", "match").anyMatch(search::has)
        || watch.confines(search.deepCopy().without("q").toString())
        || !othersMayHaveEachWord()) {
      return List.of();
    }
    ParsedQuery query = query();
    List<Alternative> open = openGuesses(query);
    List<String> words = query.forms();
    String certain =
        IntStream.range(0, words.size())
            .filter(place -> over(place, open).isEmpty())
            .mapToObj(place -> " " + words.get(place))
            .collect(joining());
    return IntStream.range(0, words.size())
        .filter(place -> confines(words.get(place)))
        .limit(1)
        .boxed()
        .flatMap(place -> over(place, open).stream())
        .map(guess -> String.join(" ", guess.words()) + certain)
        .toList();
  }

  /** The watched listings that have its words. */
  Stream<ObjectNode> watchedMatches() {
    return oracle.export(snapshot, search.deepCopy().retain("q", "synonyms"));
  }

  private ParsedQuery query() {
    return oracle.schemaAt(snapshot).analysis().parse(search.path("q").asString(""), false);
  }

  /** Those that a listing which is not watched may have. */
  private List<Alternative> openGuesses(ParsedQuery query) {
    Analysis analysis = oracle.schemaAt(snapshot).analysis();
    return WordGuesses.of(query, analysis, WordGuesses.Sieve.NONE).stream()
        .filter(
            guess -> analysis.isExtended() && guess.words().stream().allMatch(watch::mayBeAWord))
        .filter(guess -> !confines(String.join(" ", guess.words())))
        .toList();
  }

  private static List<Alternative> over(int place, List<Alternative> guesses) {
    return guesses.stream().filter(guess -> guess.from() <= place && place < guess.to()).toList();
  }

  /** Whether an answer counts at least the watched matches, and just its hits if those are all. */
  boolean countsTheWatched(JsonNode answer) {
    long total = answer.at("/total/value").asLong();
    int hits = answer.path("hits").size();
    boolean hasAll = !search.has("after") && hits < search.path("limit").asInt(20);
    // Enough other matches save giving up words, and then fewer of the watched match.
    ObjectNode narrowest = total < ENOUGH_MATCHES ? search : search.deepCopy().without("match");
    return (!hasAll || total == hits)
        && new SampledSearch(oracle, watch, snapshot, narrowest)
            .possibleAnswers()
            .anyMatch(own -> own.at("/total/value").asLong() <= total);
  }

  /**
   * Whether it is a first page on which other matches bear on the watched: which, or in what order.
   */
  boolean dependsOnOtherMatches() {
    return !search.has("after") && (search.has("match") || isByRelevance());
  }

  /** The watched listings that match if no other does. Others can only make them fewer. */
  Stream<ObjectNode> watchedCandidates() {
    return oracle.export(
        snapshot,
        search
            .deepCopy()
            .retain(
                "q",
                "synonyms",
                "typos",
                "prefix",
                "match",
                "filter",
                "exclude",
                "sort",
                "window"));
  }

  /**
   * Whether the hits of a first page are right, as far as they and the watched listings tell.
   *
   * @param known an oracle whose newest snapshot has these hits and the watched candidates
   */
  boolean confirmsFirstPage(List<JsonNode> hits, Oracle known) {
    boolean mayHaveMore = hits.size() == search.path("limit").asInt(20);
    return withoutExactMatches()
        .map(wordsOfWatched(known)::and)
        .<Function<ObjectNode, JsonNode>>map(
            had -> request -> known.search(known.seq(), request, null, had).answer())
        .anyMatch(
            answerTo ->
                (isByRelevance() && mayHaveMore)
                    ? PartialWindow.allows(search, hits, answerTo)
                    : areSame(answerTo.apply(search).path("hits").valueStream().toList(), hits));
  }

  private boolean isByRelevance() {
    return search.path("sort").toString().contains("\"relevance\"");
  }

  private static boolean areSame(List<JsonNode> some, List<JsonNode> others) {
    return some.size() == others.size()
        && IntStream.range(0, some.size()).allMatch(n -> Json.same(some.get(n), others.get(n)));
  }

  /**
   * Whether hits that a guess found are right: they match and are in order, and they pass over no
   * watched listing. Facets cannot be told.
   *
   * @param ofHits an oracle whose newest snapshot has the listings of these hits alone
   */
  boolean confirms(List<JsonNode> hits, Predicate<JsonNode> isWatched, Oracle ofHits) {
    int limit = search.path("limit").asInt(20);
    boolean first = !search.has("after");
    List<JsonNode> watched = hits.stream().filter(isWatched).toList();
    ObjectNode bothPages = search.deepCopy().put("limit", 2 * limit);
    Unheld known = wordsOfWatched(ofHits);
    return withoutExactMatches()
        .anyMatch(
            others -> {
              List<String> all = ids(hits(oracle.search(snapshot, bothPages, null, others)));
              int start = Collections.indexOfSubList(all, ids(watched));
              boolean whole = hits.size() == limit || (watched.isEmpty() && !first);
              List<JsonNode> own =
                  hits(ofHits.search(ofHits.seq(), search, null, known.and(others)));
              return (first ? start == 0 : start >= 0)
                  && (whole || start + watched.size() == all.size())
                  && areSame(own, hits);
            });
  }

  /** What the watched listings show of the words, and the other oracle's do not. */
  private Unheld wordsOfWatched(Oracle other) {
    return new Unheld(
        0,
        without(other.unknownWords(other.seq(), search), oracle.unknownWords(snapshot, search)),
        without(other.uncommonWords(other.seq(), search), oracle.uncommonWords(snapshot, search)));
  }

  private static Set<String> without(List<String> all, List<String> some) {
    return all.stream().filter(word -> !some.contains(word)).collect(toSet());
  }

  /**
   * The others may have any of the words that no watched listing has, unless it is theirs alone.
   */
  private Stream<Unheld> withoutExactMatches() {
    return Unheld.NONE
        .withAnyOf(unconfined(oracle.unknownWords(snapshot, search)))
        .flatMap(this::withCommonWords);
  }

  /** They may also make any of the words common, with the same exception. */
  private Stream<Unheld> withCommonWords(Unheld others) {
    return others.withAnyCommon(unconfined(oracle.uncommonWords(snapshot, search)));
  }

  private List<String> unconfined(List<String> words) {
    return words.stream().filter(word -> !confines(word)).toList();
  }

  /** Whether only watched listings can have these words exactly. */
  private boolean confines(String words) {
    ObjectNode alone = Json.object().put("q", words);
    return watch.confines((search.has("prefix") ? alone.put("prefix", true) : alone).toString());
  }

  private ObjectNode answer(Unheld others) {
    return Pages.askedFor(search, oracle.pages(snapshot, search, others)).answer();
  }

  private static List<JsonNode> hits(Page page) {
    return page.answer().path("hits").valueStream().toList();
  }

  private static List<String> ids(List<JsonNode> hits) {
    return hits.stream().map(hit -> hit.path("id").asString()).toList();
  }
}
