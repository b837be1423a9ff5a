package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Json;
import tessera.index.search.Searcher;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.Term;

class WordCountsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final DocBatch batch = new DocBatch();

  @ParameterizedTest
  @CsvSource({"100, 7", "5000, 16", "70000, 9", "70000, 64"})
  void keepsEveryDocDownToTheCountThatEnoughLiveOnesReach(int size, int wordCount) {
    List<String> texts = texts(size, wordCount);
    int[] counts = texts.stream().mapToInt(text -> text.split(" ", -1).length - 1).toArray();
    LiveSegment written = Titles.loaded(texts);
    int most = IntStream.of(counts).max().orElseThrow();
    IntStream.range(0, size).filter(doc -> counts[doc] >= most - 1).forEach(written.deletes()::add);
    LiveSegment live = written.newest();
    List<UnionPostings> words = IntStream.range(0, wordCount).mapToObj(n -> word(live, n)).toList();

    WordCounts counted = new WordCounts(live, words, batch.aside(), () -> {});

    long found = 0;
    for (int count = wordCount; found < MatchTiers.ENOUGH; count--) {
      int wanted = count;
      int[] expected = IntStream.range(0, size).filter(doc -> counts[doc] == wanted).toArray();
      if (expected.length <= 4 * wordCount * wordCount) {
        assertThat(counted.docsWith(count)).as("with %d", count).isEqualTo(expected);
      }
      found += IntStream.of(expected).filter(live::isLive).count();
    }
  }

  /** A plan for each word at each level would read about 1,500 times in this segment. */
  @Test
  void aLongQueryReadsEachListAFewTimes() {
    IndexView view = new IndexView(Titles.SCHEMA, List.of(Titles.loaded(texts(20_000, 60))));
    String words = IntStream.range(0, 60).mapToObj(n -> "w" + n).collect(Collectors.joining(" "));
    String body = "{\"q\":\"" + words + "\",\"match\":\"most\"}";
    AtomicInteger yieldPoints = new AtomicInteger();
    BytesRefBuilder answer = new BytesRefBuilder();

    new Searcher()
        .search(
            view,
            SearchRequest.parse(Json.read(body.getBytes(UTF_8)), Titles.SCHEMA),
            null,
            yieldPoints::incrementAndGet,
            answer);

    assertThat(answer.get().utf8ToString()).contains("\"fallback\":true");
    assertThat(yieldPoints.get()).isBetween(60, 400);
  }

  /** The first words are common enough for bitmaps. */
  private List<String> texts(int size, int wordCount) {
    return IntStream.range(0, size)
        .mapToObj(
            _ ->
                IntStream.range(0, wordCount)
                    .filter(n -> random.nextInt(n + 2) == 0)
                    .mapToObj(n -> " w" + n)
                    .collect(Collectors.joining("", "item", "")))
        .toList();
  }

  private UnionPostings word(LiveSegment live, int number) {
    UnionPostings union = new UnionPostings(live.segment().size(), batch);
    union.add(
        Objects.requireNonNull(live.segment().postings(Term.word(new BytesRef("w" + number)))));
    return union;
  }
}
