package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.index.search.RequestsTest.search;

import com.sun.management.ThreadMXBean;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.request.GetsRequest;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.text.Synonym;
import tessera.index.text.Synonyms;
import tools.jackson.databind.JsonNode;

/** One search cannot spoil or stop another, nor one of its own steps the next. */
class IsolationTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final String LETTERS = "bdfg";

  private final Searcher searcher = new Searcher();

  @Test
  void aWordThatCrowdsAmongPopularListingsMeetsAStartThatWasPutOff() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> titles = new ArrayList<>();
    List<LiveSegment> segments = new ArrayList<>();
    for (int size : List.of(61_000, 60_000)) {
      List<String> listings = new ArrayList<>();
      for (int n = 0; n < size; n++) {
        String noun = n > size * 0.16 ? "chair" : random.nextBoolean() ? "couch" : "pouch";
        titles.add(noun + " " + word(random));
        listings.add(
            "{\"id\":%d,\"title\":\"%s\",\"popularity\":%d,\"brand\":\"acme\"}"
                .formatted(titles.size(), titles.getLast(), -n));
      }
      segments.add(loaded(listings.stream()).segments().getFirst());
    }
    IndexView view = new IndexView(SCHEMA, segments);
    for (String letter : LETTERS.split("", LETTERS.length())) {
      String body =
          """
          {"q":"touch %s","prefix":true,"typos":true,"count_up_to":"all","facets":["brand"]}
          """
              .formatted(letter);
      assertThat(total(searcher, view, body, () -> {}))
          .isEqualTo(titles.stream().filter(title -> title.contains("ouch " + letter)).count());
    }
  }

  @Test
  void anAnswerThatIsCutShortAtAnyByteLeavesNoHitForTheNext() {
    IndexView view =
        loaded(
            IntStream.range(0, 3)
                .mapToObj(
                    n -> "{\"id\":%d,\"title\":\"%s\"}".formatted(n, n < 2 ? "knife" : "kettle")));
    var knives = GetsRequest.parse(Json.read("{\"ids\":[0,1]}".getBytes(UTF_8)), SCHEMA);
    List<Consumer<BytesRefBuilder>> reads =
        List.of(
            json -> searcher.search(view, search("{\"q\":\"knife\"}"), null, () -> {}, json),
            json -> searcher.getAll(view, knives, json));
    for (Consumer<BytesRefBuilder> read : reads) {
      BytesRefBuilder whole = new BytesRefBuilder();
      read.accept(whole);
      for (int room = 0; room < whole.length(); room++) {
        BytesRefBuilder cramped = failingPast(room);
        assertThatThrownBy(() -> read.accept(cramped)).isInstanceOf(CancellationException.class);
        BytesRefBuilder json = new BytesRefBuilder();
        var _ = searcher.get(view, new byte[] {'2'}, Projection.all(SCHEMA), json);
        assertThat(json.get().utf8ToString()).contains("kettle");
      }
    }
  }

  @Test
  void anExactCountIsAnsweredWhileAnotherWaitsAtAnyOfItsYieldPoints() {
    IndexView view =
        loaded(IntStream.range(0, 20_000).mapToObj("{\"id\":%1$d,\"price\":%1$d}"::formatted));
    String body = "{\"filter\":{\"price\":{\"gte\":100}},\"count_up_to\":\"all\"}";
    AtomicInteger waits = new AtomicInteger();
    SearchContext waitsForAnother =
        () -> {
          // That other is cancelled early, and so leaves the building to the one that waits.
          var other = CompletableFuture.runAsync(() -> countUpToFirstBuild(view, body));
          other.orTimeout(20, SECONDS).join();
          waits.incrementAndGet();
        };
    assertThat(total(searcher, view, body, waitsForAnother)).isEqualTo(19_900);
    assertThat(waits).hasValueGreaterThan(10);
    assertThat(total(searcher, view, body, () -> {})).isEqualTo(19_900);
  }

  @Test
  void conditionsOnTextShareOneBufferAndCanBeCancelledAtEachListing() {
    String text = "x".repeat(12) + " ";
    IndexView view =
        loaded(
            IntStream.range(0, 4)
                .mapToObj(
                    n -> "{\"id\":%d,\"description\":\"%s\"}".formatted(n, text.repeat(8_000))));
    String exists = "{\"description\":{\"exists\":true}}";
    String body =
        "{\"fields\":[],\"filter\":{\"$and\":[%s]}}"
            .formatted(String.join(",", Collections.nCopies(500, exists)));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    AtomicInteger yieldPoints = new AtomicInteger();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(total(searcher, view, body, yieldPoints::incrementAndGet)).isEqualTo(4);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(30 << 20);
    assertThat(yieldPoints).hasValueGreaterThanOrEqualTo(4 * 500);
  }

  @Test
  void aSearchCanBeCancelledAtEachFacet() {
    IndexView view = loaded(Stream.of("{\"id\":1,\"title\":\"x\",\"brand\":\"b\"}"));
    var ofOne = new AtomicInteger();
    var ofThree = new AtomicInteger();
    String body = "{\"q\":\"x\",\"facets\":[\"brand\"%s]}";

    total(searcher, view, body.formatted(""), ofOne::incrementAndGet);
    total(searcher, view, body.formatted(",\"tags\",\"seller\""), ofThree::incrementAndGet);

    assertThat(ofThree).hasValueGreaterThanOrEqualTo(ofOne.get() + 2);
  }

  @Test
  void aPhraseThatIsRepeatedSharesItsSynonymsAndCanBeCancelled() {
    String phrases =
        IntStream.range(0, 100)
            .mapToObj(n -> "\"red big old tin mug jug pot w%d\"".formatted(n))
            .collect(Collectors.joining(","));
    Synonyms synonyms =
        Synonyms.of("[{\"from\":\"x\",\"to\":[" + phrases + "]}]", SCHEMA.analysis());
    var view =
        new IndexView(SCHEMA, loaded(Stream.of("{\"id\":1,\"title\":\"x\"}")).segments(), synonyms);
    String body = "{\"q\":\"" + "x ".repeat(5_000) + "\"}";
    assertThat(total(searcher, view, body, () -> {})).isEqualTo(1);

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    SearchRequest request = search(body);
    long[] last = {threads.getCurrentThreadAllocatedBytes()};
    SearchContext context =
        () -> {
          long now = threads.getCurrentThreadAllocatedBytes();
          assertThat(now - last[0]).as("bytes between checkpoints").isLessThan(30 << 20);
          last[0] = now;
        };
    var _ = searcher.search(view, request, null, context, new BytesRefBuilder());
    List<Synonym> found = new ArrayList<>();
    synonyms.forEachOf(request.query.parsed(), found::add, found::add, () -> {});
    assertThat(found.getLast().text()).isSameAs(found.get(found.size() / 5_000 - 1).text());
  }

  private static void countUpToFirstBuild(IndexView view, String body) {
    AtomicInteger left = new AtomicInteger(8);
    try {
      var _ =
          total(
              new Searcher(),
              view,
              body,
              () -> {
                if (left.decrementAndGet() == 0) {
                  throw new CancellationException();
                }
              });
    } catch (CancellationException asked) {
      // It has come as far as the table.
    }
  }

  private static BytesRefBuilder failingPast(int room) {
    return new BytesRefBuilder() {
      @Override
      public void grow(int capacity) {
        if (capacity > room) {
          throw new CancellationException();
        }
        super.grow(capacity);
      }
    };
  }

  private static String word(SplittableRandom random) {
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < 6; i++) {
      word.append(LETTERS.charAt(random.nextInt(LETTERS.length())));
    }
    return word.toString();
  }

  private static long total(Searcher searcher, IndexView view, String body, SearchContext context) {
    BytesRefBuilder json = new BytesRefBuilder();
    searcher.search(view, search(body), null, context, json);
    JsonNode answer = Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
    return answer.at("/total/value").longValue();
  }

  private static IndexView loaded(Stream<String> listings) {
    IndexView view = SearcherTest.view(listings);
    view.segments().getFirst().segment().load(Arena.ofAuto());
    return view;
  }
}
