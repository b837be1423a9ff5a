package tessera.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.search.Searcher;
import tessera.index.search.gather.Gather;
import tessera.index.search.gather.MalformedMessageException;
import tessera.index.search.request.GetsRequest;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;

/**
 * The asks and replies of reads across partitions. An input that starts with a brace is a search,
 * which must get the answer of one index. Any other has the number of a sound read, the number of
 * one of its messages, and bytes that take that message's place.
 */
final class Gathers implements Target {
  private static final int MAX_MESSAGES = 1_000;
  private static final String LOOSE =
      """
      {"q": "red ketle for tea", "typos": true, "match": "most"}""";
  private static final String RANGES =
      """
      {"facets": [{"field": "price", "ranges": [{"lt": 9}]}, "tags"], "count_up_to": 40}""";

  private final IndexView whole = Shop.view();
  private final List<IndexView> partitions =
      Shop.view().segments().stream()
          .map(live -> new IndexView(Shop.SCHEMA, List.of(live)))
          .toList();
  private final List<String> searches = new ArrayList<>(Shop.SEARCHES);
  private final List<Supplier<Gather<?>>> reads = new ArrayList<>();
  private final Searcher searcher = new Searcher();

  Gathers() {
    searches.addAll(List.of(LOOSE, RANGES));
    Shop.utf8(searches).forEach(search -> reads.add(() -> gatherOf(Json.read(search))));
    JsonNode gets =
        Json.read(
            "{\"ids\": [\"k1\", \"k2\", \"k3\", \"k301\"], \"fields\": [\"price\"]}"
                .getBytes(UTF_8));
    reads.add(() -> Gather.getAll(gets, GetsRequest.parse(gets, Shop.SCHEMA), partitions.size()));
    reads.add(() -> Gather.decisions(Json.read(LOOSE.getBytes(UTF_8)), partitions.size()));
  }

  @Override
  public List<byte[]> seeds() {
    // A partition remembers what it was told, so a read's first messages differ from its later
    // ones.
    reads.forEach(read -> answer(read.get(), (_, message) -> message));
    List<byte[]> seeds = new ArrayList<>(Shop.utf8(searches));
    for (int read = 0; read < reads.size(); read++) {
      byte number = (byte) read;
      answer(
          reads.get(read).get(),
          (place, message) -> {
            seeds.add(
                ByteBuffer.allocate(2 + message.length)
                    .put(number)
                    .put(place.byteValue())
                    .put(message)
                    .array());
            return message;
          });
    }
    return seeds;
  }

  @Override
  public boolean run(byte[] input) {
    if (input.length < 2) {
      return false;
    }
    try {
      return input[0] == '{' ? compare(Json.read(input)) : replace(input);
    } catch (Refusal refused) {
      return false;
    }
  }

  private boolean compare(JsonNode body) {
    var expected = new BytesRefBuilder();
    var _ =
        searcher.search(
            whole, SearchRequest.parse(body, Shop.SCHEMA), null, SearchContext.UNLIMITED, expected);
    BytesRef found;
    try {
      found = answer(gatherOf(body), (_, message) -> message);
    } catch (Refusal refused) {
      throw new AssertionError("only partitions refuse it", refused);
    }
    if (!found.equals(expected.get())) {
      throw new AssertionError("another answer: " + found.utf8ToString());
    }
    return true;
  }

  private boolean replace(byte[] input) {
    byte[] other = Arrays.copyOfRange(input, 2, input.length);
    Gather<?> read = reads.get(Byte.toUnsignedInt(input[0]) % reads.size()).get();
    try {
      answer(read, (place, message) -> place == input[1] ? other : message);
      return true;
    } catch (MalformedMessageException malformed) {
      return false;
    }
  }

  private Gather<?> gatherOf(JsonNode body) {
    return Gather.search(
        body, Shop.SCHEMA, SearchRequest.parse(body, Shop.SCHEMA), null, partitions.size());
  }

  /** The carrier takes each message with its number, and gives what arrives. */
  private BytesRef answer(Gather<?> read, BiFunction<Integer, byte[], byte[]> carrier) {
    int messages = 0;
    for (var asks = read.nextAsks(SearchContext.UNLIMITED);
        !asks.isEmpty();
        asks = read.nextAsks(SearchContext.UNLIMITED)) {
      for (Gather.Ask ask : asks) {
        var reply = new BytesRefBuilder();
        byte[] arrived = carrier.apply(messages++, ask.bytes());
        searcher.reply(partitions.get(ask.partition()), arrived, SearchContext.UNLIMITED, reply);
        read.accept(ask.partition(), carrier.apply(messages++, reply.toBytesRef().bytes));
      }
      if (messages > MAX_MESSAGES) {
        throw new AssertionError("the read does not end");
      }
    }
    var json = new BytesRefBuilder();
    read.write(json);
    return json.get();
  }
}
