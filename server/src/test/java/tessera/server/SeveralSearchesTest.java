package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.Reply;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class SeveralSearchesTest extends ServerFixture {
  private static final String PAGE = "{\"q\":\"kettle\",\"limit\":2}";
  private static final String FACET = "{\"limit\":0,\"facets\":[\"brand\"]}";
  private static final String HEAVY = "{\"limit\":1000,\"count_up_to\":\"all\"}";
  private static final String DELETE = "{\"delete\":{\"id\":\"k%d\"}}";

  @BeforeEach
  void stockKettles() {
    stock(300, 0);
  }

  @Test
  void eachResultIsWhatItsSearchGivesAlone() throws IOException {
    assertSameAsAlone(PAGE, FACET, "{}");
    assertSameAsAlone(PAGE, HEAVY);
    assertSameAsAlone();
    restart(HttpLimits.DEFAULT, new ReadLimits(Duration.ZERO, Duration.ofMinutes(1), 1, 1, 1));
    assertSameAsAlone(PAGE, FACET);
  }

  @Test
  void allAreFromOneSnapshotWhateverCommitsMeanwhile() throws IOException {
    service.onIndexUse = () -> service.commit(DELETE.formatted(service.newestSeq()));
    JsonNode answer = ok(searches("", FACET, FACET, FACET));
    assertThat(service.newestSeq()).isGreaterThan(3);
    assertThat(answer.get("snapshot").longValue()).isEqualTo(1);
    assertThat(answer.get("results").valueStream().map(each -> each.at("/total/value").intValue()))
        .containsExactly(300, 300, 300);
  }

  @Test
  void aCursorHoldsThemAllToItsSnapshot() throws IOException {
    String second = after(ok(searches("", PAGE)).at("/results/0/next"), "");
    service.commit(DELETE.formatted(2));

    JsonNode answer = ok(searches("\"fresh\":true,", FACET, second));
    assertThat(answer.get("snapshot").longValue()).isEqualTo(1);
    assertThat(answer.at("/results/0/total/value").intValue()).isEqualTo(300);
    assertThat(answer.at("/results/1/hits/0/id").stringValue()).isEqualTo("k2");

    String moving = after(answer.at("/results/1/next"), ",\"newest\":true");
    assertThat(ok(searches("", moving)).get("snapshot").longValue()).isEqualTo(2);
    assertInvalid(searches("", second, moving), "newest");
    assertInvalid(searches("\"at\":2,", second), "searches[0]: at");
    String later = after(ok(client.search(PAGE)).get("next"), "");
    assertInvalid(searches("", second, later), "searches[1]: after");
  }

  @Test
  void theTermsAreSharedAndOneBadSearchRefusesAll() throws IOException {
    assertProblem(searches("\"at\":2,\"wait_ms\":1,", PAGE), 503, "too_stale", "");
    assertInvalid(searches("", PAGE, "{\"sort\":\"up\"}"), "searches[1]: sort");
    assertInvalid(searches("", "{\"fresh\":true}"), "searches[0]: unknown member");
    assertInvalid(searches("\"q\":\"a\",", PAGE), "q: unknown");
    assertInvalid(searches("", "7"), "a list of objects");
    assertInvalid(call("POST /v1/searches", ""), "searches");
  }

  @Test
  void theirNumberAndTheirAnswersAreBounded() throws IOException {
    ok(searches("", copies(32, PAGE)));
    assertProblem(searches("", copies(33, PAGE)), 413, "too_large", "32");
    stock(10, 1_000_000);
    assertProblem(searches("", copies(8, "{\"limit\":10}")), 413, "too_large", "together");
  }

  private void assertSameAsAlone(String... searches) throws IOException {
    JsonNode answer = ok(searches("", searches));
    assertThat(answer.propertyNames()).containsExactly("snapshot", "token", "results");
    assertThat(answer.get("token").stringValue()).isEqualTo(FakeService.token(1).encode());
    assertThat(answer.get("results")).hasSize(searches.length);
    for (int i = 0; i < searches.length; i++) {
      ObjectNode alone = (ObjectNode) ok(client.search(searches[i]));
      assertThat(answer.get("results").get(i))
          .isEqualTo(alone.without(List.of("snapshot", "token")));
    }
  }

  private Reply searches(String terms, String... searches) throws IOException {
    return call(
        "POST /v1/searches", "{" + terms + "\"searches\":[" + String.join(",", searches) + "]}");
  }

  private static String after(JsonNode cursor, String more) {
    return "{\"q\":\"kettle\",\"limit\":2,\"after\":" + cursor + more + "}";
  }

  private static String[] copies(int count, String search) {
    return Collections.nCopies(count, search).toArray(String[]::new);
  }
}
