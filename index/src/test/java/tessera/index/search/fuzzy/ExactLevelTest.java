package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tools.jackson.databind.JsonNode;

/** More exact matches of a union than a level remembers, with guessed ones among them. */
class ExactLevelTest {
  private static final int SIZE = 70_000;

  /** In the order of {@code best_match}. */
  private enum Kind {
    IN_TITLE("floorlamp walnut|item"),
    PARTLY_IN_TITLE("floorlamp|walnutty"),
    GUESSED("floor lamp walnutty|item"),
    GUESSED_IN_TEXT("floor lamp|walnut"),
    NO_MATCH("floorlamp|item");

    final String text;

    Kind(String text) {
      this.text = text;
    }
  }

  private static final IndexView VIEW =
      new IndexView(
          Titles.SCHEMA, List.of(segment(id -> id % 10 > 0), segment(id -> id % 10 == 0)));

  private static final List<Integer> MATCHES =
      IntStream.range(0, SIZE)
          .filter(id -> !isDeleted(id) && kindOf(id) != Kind.NO_MATCH)
          .boxed()
          .sorted(Comparator.comparing(ExactLevelTest::kindOf))
          .toList();

  private final Searcher searcher = new Searcher();
  private final BytesRefBuilder answer = new BytesRefBuilder();

  /** From the third on, a search starts from what those before it have kept. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "1000", "'all'", "1000", "'all'"})
  void pagesThroughEveryTierAsAScanDoes(String countUpTo) {
    String body =
        "{'q':'floorlamp waln','prefix':true,'limit':1000,'fields':[],'count_up_to':%s}"
            .formatted(countUpTo);
    SearchRequest request =
        SearchRequest.parse(Json.read(body.replace('\'', '"').getBytes(UTF_8)), Titles.SCHEMA);
    int total = countUpTo.equals("'all'") ? MATCHES.size() : Integer.parseInt(countUpTo);
    List<Integer> hits = new ArrayList<>();
    Optional<SearchAfter> after = Optional.empty();
    do {
      answer.clear();
      after = searcher.search(VIEW, request, after.orElse(null), SearchContext.UNLIMITED, answer);
      JsonNode page = Json.MAPPER.readTree("{" + answer.get().utf8ToString() + "}");
      assertThat(page.at("/total/value").asInt()).isEqualTo(total);
      page.path("hits").forEach(hit -> hits.add(Integer.valueOf(hit.path("id").asString())));
    } while (after.isPresent());

    assertThat(hits).isEqualTo(MATCHES);
  }

  /** Few are in a title, and most of those lie beyond what a level remembers. */
  private static Kind kindOf(int id) {
    if (id % (id < 60_000 ? 997 : 11) == 5) {
      return Kind.IN_TITLE;
    }
    if (id % 2 == 0) {
      return Kind.PARTLY_IN_TITLE;
    }
    return id % 101 == 0 ? Kind.GUESSED : id % 31 == 0 ? Kind.GUESSED_IN_TEXT : Kind.NO_MATCH;
  }

  private static boolean isDeleted(int id) {
    return id % 7 == 3;
  }

  private static LiveSegment segment(IntPredicate isIn) {
    int[] ids = IntStream.range(0, SIZE).filter(isIn).toArray();
    LiveSegment live = Titles.loaded(ids, id -> kindOf(id).text);
    IntStream.range(0, ids.length)
        .filter(doc -> isDeleted(ids[doc]))
        .forEach(doc -> live.deletes().add(doc));
    return live.newest();
  }
}
