package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;
import tessera.index.segment.Segment;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tools.jackson.databind.JsonNode;

/**
 * Many clients go through the real scheduler, with one core for heavy work. Every search is cut
 * short on its loop and starts again, and some clients leave at random moments.
 */
class ConcurrentSearchesTest extends ServerFixture {
  private static final int CLIENTS = 8;
  private static final int REQUESTS_EACH = 40;
  private static final List<String> SEARCHES =
      List.of(
          "{'filter':{'price':{'gte':100}},'count_up_to':'all','limit':300}",
          "{'filter':{'price':{'lt':9000}},'count_up_to':'all','limit':201}",
          "{'q':'touch b','prefix':true,'typos':true,'facets':['brand'],'count_up_to':'all'}",
          "{'q':'chair','sort':'price:desc','facets':['brand'],'limit':250}",
          "{'q':'couch b1','prefix':true,'sort':'relevance','highlight':['title']}",
          "{'q':'pouch','distinct':'brand','filter':{'title':{'exists':true}}}");

  @Test
  void eachGetsTheAnswerThatItWouldGetAlone() throws Exception {
    service.opener = bytes -> Segment.open("s", bytes, Schema.listings()).load(Arena.ofAuto());
    service.commit(listings(0));
    service.commit(listings(10_000));
    List<JsonNode> alone = new ArrayList<>();
    for (int i = 0; i < SEARCHES.size(); i++) {
      alone.add(ok(call("POST /v1/search", search(i))).get("hits"));
      alone.add(ok(call("POST /v1/search", search(i))).get("total"));
    }
    // The same listings in a new segment, of which searches have derived nothing yet.
    service.commit(listings(0));
    heavyCores = 1;
    Duration ample = Duration.ofMinutes(1);
    restart(HttpLimits.DEFAULT, new ReadLimits(Duration.ZERO, ample, CLIENTS, 4 * CLIENTS, 1));

    List<Callable<Void>> clients =
        IntStream.range(0, CLIENTS)
            .<Callable<Void>>mapToObj(seed -> () -> shop(new SplittableRandom(seed), alone))
            .toList();
    try (var threads = Executors.newFixedThreadPool(CLIENTS)) {
      for (Future<Void> each : threads.invokeAll(clients)) {
        each.get();
      }
    }
  }

  private Void shop(SplittableRandom random, List<JsonNode> alone) throws IOException {
    for (int request = 0; request < REQUESTS_EACH; request++) {
      int i = request == 0 ? 0 : random.nextInt(SEARCHES.size());
      try (Wire wire = connect().send(Wire.request("POST /v1/search", search(i)))) {
        if (request > 0 && random.nextInt(3) == 0) {
          pause(Duration.ofNanos(random.nextInt(3_000_000)));
        } else {
          JsonNode answer = ok(wire.reply());
          assertThat(answer.get("hits")).isEqualTo(alone.get(2 * i));
          assertThat(answer.get("total")).isEqualTo(alone.get(2 * i + 1));
        }
      }
    }
    return null;
  }

  private static String search(int index) {
    return SEARCHES.get(index).replace('\'', '"');
  }

  private static String listings(int first) {
    var batch = new StringBuilder();
    for (int n = first; n < first + 10_000; n++) {
      String noun = n > 4_000 ? "chair" : n % 2 == 0 ? "couch" : "pouch";
      batch.append(
          """
          {"put":{"id":%d,"title":"%s b%d","brand":"x%d","price":%d,"popularity":%d}}
          """
              .formatted(n, noun, n % 500, n % 40, n, -n));
    }
    return batch.toString();
  }
}
