package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Sieve;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.result.IndexSearch;
import tessera.index.search.result.SearchBuffers;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tools.jackson.databind.JsonNode;

/** Segments that are large enough for several ranges of bitmaps, and for every way to read one. */
class NearMatchesTest {
  private static final int SIZE = 150_000;
  private static final List<String> WORDS =
      List.of("table", "ottomanbench", "walnut", "cabinet", "floorlamp", "velvet", "zebrawood");

  private enum Held {
    NOT,
    IN_TITLE,
    IN_TEXT,
    MISSPELT_IN_TITLE,
    MISSPELT_IN_TEXT
  }

  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  /** By doc and word. */
  private static final Held[][] HELD =
      IntStream.range(0, SIZE).mapToObj(NearMatchesTest::draw).toArray(Held[][]::new);

  private static final IndexView VIEW = new IndexView(Titles.SCHEMA, List.of(segment(_ -> true)));

  /** The same listings. */
  private static final IndexView DIVIDED =
      new IndexView(
          Titles.SCHEMA,
          List.of(
              segment(n -> n % 101 >= 23),
              segment(n -> n % 101 < 23 && n % 101 > 0),
              segment(n -> n % 101 == 0)));

  private static final SearchBuffers BUFFERS = new SearchBuffers(HeapBudget.OF_THIS_JVM);

  /** The words are common here, and still have to get typos. */
  private static final Census DOUBTING =
      (question, own) ->
          question.kind() != Census.Kind.WITNESSES_OF_WORD
              && Census.OF_ONE_INDEX.hasAtLeast(question, own);

  static IntStream wordSets() {
    return IntStream.range(0, 1 << WORDS.size()).filter(set -> set % 3 != 2 && set > 0);
  }

  @ParameterizedTest
  @MethodSource("wordSets")
  void countsAndOrdersThemAsAScanDoes(int set) {
    int[] words = BitSet.valueOf(new long[] {set}).stream().toArray();
    long[] graded =
        IntStream.range(0, SIZE)
            .filter(doc -> doc % 5 > 0)
            .mapToLong(doc -> (long) grade(HELD[doc], words) << Integer.SIZE | doc)
            .sorted()
            .toArray();
    int missing = Grade.wordsMissing((int) (graded[MatchTiers.ENOUGH - 1] >> Integer.SIZE));
    int worst = Grade.worstLacking(Math.min(missing, words.length - 1));
    List<Integer> matches =
        LongStream.of(graded)
            .filter(entry -> entry >> Integer.SIZE <= worst)
            .mapToObj(entry -> (int) entry)
            .toList();

    // Exact matches have an order of their own, so a stray word rules them out.
    String stray = set % 5 > 0 && graded[0] >> Integer.SIZE >= Grade.TYPO ? "" : "qq ";
    String q = IntStream.of(words).mapToObj(WORDS::get).collect(joining(" ", stray, ""));
    assertFinds(VIEW, q, matches);
    assertFinds(DIVIDED, q, matches);
  }

  private static void assertFinds(IndexView view, String q, List<Integer> matches) {
    // The third search finds what the second has kept.
    for (int limit : List.of(5, 300, 40)) {
      String members = "'typos':true,'count_up_to':'all','limit':" + limit;
      JsonNode answer = search(view, q, members, SearchContext.UNLIMITED);

      assertThat(answer.at("/total/value").asInt()).isEqualTo(matches.size());
      assertThat(
              answer
                  .path("hits")
                  .valueStream()
                  .map(hit -> Integer.valueOf(hit.path("id").asString())))
          .containsExactlyElementsOf(matches.stream().limit(limit).toList());
    }
  }

  @ParameterizedTest
  @MethodSource("wordSets")
  void aShortlistHasEveryMatchOfItsGradeOrABetterOne(int set) {
    int[] words = BitSet.valueOf(new long[] {set}).stream().toArray();
    String q = IntStream.of(words).mapToObj(WORDS::get).collect(joining(" ", "qq ", ""));
    JsonNode body = Json.MAPPER.createObjectNode().put("q", q).put("typos", true);
    DocBatch batch = new DocBatch();
    MatchTiers tiers =
        MatchTiers.of(
            VIEW,
            SearchRequest.parse(body, Titles.SCHEMA).query,
            null,
            Census.OF_ONE_INDEX,
            batch,
            SearchContext.UNLIMITED);
    tiers.decide();
    SegmentTerms terms = tiers.queryExpansion().segments().getFirst();
    int[] grades =
        Stream.of(HELD)
            .mapToInt(held -> grade(held, words) + Grade.MISSING_WORD + "qq".length())
            .toArray();
    int[] met =
        IntStream.of(grades)
            .filter(grade -> Grade.wordsMissing(grade) <= words.length)
            .distinct()
            .toArray();

    for (int i = 0; i < met.length; i += 1 + i / 16) {
      BitSet listed = new BitSet();
      Sieve sieve = Shortlist.of(terms, met[i], true);
      for (int next = 0; next < SIZE; ) {
        next = sieve.read(next, SIZE, DocBatch.CAPACITY, batch);
        Arrays.stream(batch.docs, 0, batch.count).forEach(listed::set);
      }
      int worst = met[i];
      int best = Grade.bestLacking(Grade.wordsMissing(worst));
      assertThat(
              IntStream.range(0, SIZE)
                  .filter(doc -> grades[doc] >= best && grades[doc] <= worst && !listed.get(doc))
                  .findAny())
          .as("left out at grade %x", worst)
          .isEmpty();
    }
  }

  @Test
  void whatIsKeptOfASearchServesOnlyThoseThatDecideAlike() {
    List<String> texts = new ArrayList<>(Collections.nCopies(10, "oak tablet"));
    texts.addAll(List.of("oak tab|let", "oak tab letter", "oak tablek", "oak|tablek"));
    IntStream.range(0, 5_000).forEach(n -> texts.add(n % 2 == 0 ? "oak tab" : "let"));
    LiveSegment live = Titles.loaded(texts);
    IndexView before = new IndexView(Titles.SCHEMA, List.of(live));
    live.deletes().add(0);
    IndexView after = before.with(List.of(live.newest()));

    ToIntBiFunction<IndexView, String> total =
        (view, members) ->
            search(view, "oak tablet", members, SearchContext.UNLIMITED).at("/total/value").asInt();

    for (int round = 0; round < 4; round++) {
      assertThat(total.applyAsInt(before, "'typos':true")).isEqualTo(11);
      assertThat(total.applyAsInt(before, "'prefix':true")).isEqualTo(12);
      assertThat(total.applyAsInt(after, "'typos':true")).isEqualTo(12);
      assertThat(total.applyAsInt(after, "'typos':false")).isEqualTo(10);
    }
  }

  /** A plan for each word at each level would read about 1,500 times in this segment. */
  @Test
  void aLongQueryReadsEachListAFewTimes() {
    Supplier<String> text = () -> numbered(n -> RANDOM.nextInt(n + 2) == 0);
    LiveSegment live = Titles.loaded(Stream.generate(text).limit(20_000).toList());
    AtomicInteger checks = new AtomicInteger();

    JsonNode answer =
        search(
            new IndexView(Titles.SCHEMA, List.of(live)),
            numbered(_ -> true),
            "'limit':20",
            checks::incrementAndGet);

    assertThat(answer.path("fallback").asBoolean()).isTrue();
    assertThat(checks.get()).isBetween(60, 400);
  }

  @Test
  void aLastWordThatRepeatsAnotherMakesOneMoreThanTheLimit() {
    LiveSegment live = Titles.loaded(Collections.nCopies(4_000, numbered(n -> n != 30)));

    JsonNode answer =
        search(
            new IndexView(Titles.SCHEMA, List.of(live)),
            numbered(_ -> true) + " w63",
            "'prefix':true,'count_up_to':'all'",
            SearchContext.UNLIMITED);

    assertThat(answer.at("/total/value").asInt()).isEqualTo(4_000);
  }

  private static String numbered(IntPredicate isIn) {
    return IntStream.range(0, 64).filter(isIn).mapToObj(n -> " w" + n).collect(joining());
  }

  private static JsonNode search(IndexView view, String q, String members, SearchContext context) {
    byte[] body =
        "{'q':'%s','match':'most',%s}".formatted(q, members).replace('\'', '"').getBytes(UTF_8);
    BytesRefBuilder answer = new BytesRefBuilder();
    SearchRequest request = SearchRequest.parse(Json.read(body), Titles.SCHEMA);
    IndexSearch search = new IndexSearch(view, request, null, DOUBTING, BUFFERS, context);
    var _ = search.result(null).write(request, search, answer);
    return Json.MAPPER.readTree("{" + answer.get().utf8ToString() + "}");
  }

  private static int grade(Held[] held, int[] words) {
    int grade = 0;
    for (int word : words) {
      grade =
          switch (held[word]) {
            case NOT -> grade + Grade.MISSING_WORD + WORDS.get(word).length();
            case IN_TITLE -> grade;
            case IN_TEXT -> grade + Grade.OUTSIDE_HEADLINE;
            case MISSPELT_IN_TITLE -> grade | Grade.TYPO;
            case MISSPELT_IN_TEXT -> (grade + Grade.OUTSIDE_HEADLINE) | Grade.TYPO;
          };
    }
    return grade;
  }

  /** One word is nearly always misspelt, one is common only at first, and one only at the end. */
  private static Held[] draw(int doc) {
    int[] odds = {3, 5, 35, doc < 3_000 ? 4 : 2_000, doc < 140_000 ? 5_000 : 3, 300, 9_000};
    Held[] held = new Held[odds.length];
    for (int word = 0; word < odds.length; word++) {
      boolean isMisspelt = (RANDOM.nextInt(word == 1 ? 1_000 : 50) == 0) != (word == 1);
      int kind = (isMisspelt ? 3 : 1) + (RANDOM.nextInt(1 + 4 * word) < 2 ? 0 : 1);
      held[word] = Held.values()[RANDOM.nextInt(odds[word]) == 0 ? kind : 0];
    }
    return held;
  }

  private static LiveSegment segment(IntPredicate isIn) {
    int[] ids = IntStream.range(0, SIZE).filter(isIn).toArray();
    LiveSegment live = Titles.loaded(ids, id -> text(HELD[id]));
    IntStream.range(0, ids.length)
        .filter(doc -> ids[doc] % 5 == 0)
        .forEach(doc -> live.deletes().add(doc));
    return live.newest();
  }

  private static String text(Held[] held) {
    String text = "item|item";
    for (int word = 0; word < held.length; word++) {
      text =
          switch (held[word]) {
            case NOT -> text;
            case IN_TITLE -> WORDS.get(word) + " " + text;
            case IN_TEXT -> text + " " + WORDS.get(word);
            case MISSPELT_IN_TITLE -> WORDS.get(word) + "k " + text;
            case MISSPELT_IN_TEXT -> text + " " + WORDS.get(word) + "j";
          };
    }
    return text;
  }
}
