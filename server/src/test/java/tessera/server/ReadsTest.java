package tessera.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Reply;
import tessera.cluster.api.ReadConsistency;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tools.jackson.databind.JsonNode;

class ReadsTest extends ServerFixture {
  private static final String DELETE_K2 = "{\"delete\":{\"id\":\"k2\"}}";

  @BeforeEach
  void stockFive() {
    stock(5, 0);
  }

  @Test
  void everyAnswerNamesItsSnapshot() throws IOException {
    Reply absent = client.get("nothing");
    assertProblem(absent, 404, "not_found", "nothing");
    for (JsonNode answer : List.of(ok(client.get("k1")), ok(client.search("")), absent.json())) {
      assertThat(answer.get("snapshot").longValue()).isEqualTo(1);
      assertThat(Token.parse(answer.get("token").stringValue())).isEqualTo(FakeService.token(1));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"GET /v1/listings/k1", "GET /v1/search", "POST /v1/search", "POST /v1/export"})
  void termsComeAsMembersOrAsParameters(String line) throws IOException {
    Token token = FakeService.token(1);
    var waiting =
        new ReadConsistency(List.of(token), OptionalLong.empty(), true, Duration.ofMillis(9));
    var exact = new ReadConsistency(List.of(), OptionalLong.of(1), false, Duration.ofMillis(250));
    var newest =
        new ReadConsistency(List.of(), OptionalLong.empty(), false, Duration.ofMillis(250));

    send(line + "?token=" + token.encode() + "&fresh=true&wait_ms=9", "");
    send(line + "?at=1", "");
    send(line + "?token=&at=", "");
    assertThat(service.reads).containsExactly(waiting, exact, newest);

    if (line.startsWith("POST")) {
      send(line, "{\"token\":\"" + token.encode() + "\",\"fresh\":true,\"wait_ms\":9}");
      send(line + "?fresh=false", "{\"at\":1}");
      send(line, "{\"token\":null,\"at\":null}");
      assertThat(service.reads).containsExactly(waiting, exact, newest, waiting, exact, newest);
    }
  }

  private void send(String line, String body) throws IOException {
    try (Wire wire = connect()) {
      assertThat(wire.send(Wire.request(line, body)).head().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?colour=red       |                         | colour
          ?colour=          |                         | colour
          ''                | {"colour":"red"}        | colour
          ''                | {"\\ud800":1}           | ''
          ?at=1&at=1        |                         | at
          ?at=1             | {"at":1}                | at
          ''                | {"at":1,"at":1}         | at
          ?at=-1            |                         | at
          ?at=one           |                         | at
          ''                | {"at":1.5}              | at
          ''                | {"at":"1"}              | at
          ''                | {"at":1e99999999999}    | body
          ?at=18446744073709551617 |                  | at
          ?wait_ms=60001    |                         | wait_ms
          ?fresh=yes        |                         | fresh
          ?fresh            |                         | fresh
          ?fresh=true&at=1  |                         | fresh
          ?token=nonsense   |                         | token
          ''                | {"token":7}             | token
          ''                | []                      | body
          ''                | {} {}                   | body
          ''                | {"at":                  | body
          """)
  void aBadRequestIsToldItsFault(String query, String body, String named) throws IOException {
    for (String line : List.of("GET /v1/listings/k1", "POST /v1/search", "POST /v1/export")) {
      boolean isGetWithBody = body != null && line.startsWith("GET");
      assertInvalid(
          call(line + query, body == null ? "" : body),
          isGetWithBody ? "body: a proxy may drop a GET's" : named);
    }
  }

  @Test
  void aTokenIsNeverAnsweredFromBeforeIt() throws IOException {
    String next = FakeService.token(2).encode();
    assertProblem(client.get("k2", Map.of("token", next, "wait_ms", 1)), 503, "too_stale", "");
    assertInvalid(client.get("k2", Map.of("token", next, "at", 1)), "token");
    assertInvalid(client.get("k2", Map.of("token", new Token(5, new Epoch(1), 1).encode())), "");
    service.reads.clear();
    try (Wire wire = connect()) {
      wire.send(Wire.request("GET /v1/listings/k2?wait_ms=20000&token=" + next, ""));
      await("the read to wait", () -> !service.reads.isEmpty());
      service.commit(DELETE_K2);
      assertProblem(wire.reply(), 404, "not_found", "k2");
    }
    String ofFirst = ok(client.get("k2", Map.of("at", 1))).path("token").asString();
    assertThat(ok(client.get("k2", Map.of("at", ofFirst))).path("snapshot").asLong()).isOne();
    assertThat(ok(client.search("{\"at\":\"" + ofFirst + "\"}")).path("snapshot").asLong()).isOne();
    assertInvalid(client.get("k2", Map.of("at", ofFirst, "fresh", true)), "at");
  }

  @Test
  void aQueryStringSearchesAsABodyDoes() throws IOException {
    String query =
        "q=red+k%65ttle&limit=2&fields=title,brand&facets=brand&facet_limit=1&count_up_to=all"
            + "&sort=popularity:asc&filter=%7B%22brand%22:%22Acme%22%7D&exclude={\"id\":\"k4\"}";
    String body =
        """
        {"q":"red kettle","limit":2,"fields":["title","brand"],"facets":["brand"],"facet_limit":1,
         "count_up_to":"all","sort":"popularity:asc","filter":{"brand":"Acme"},"exclude":{"id":"k4"}}
        """;
    JsonNode answer =
        ok(call("POST /v1/search", body, "Content-Type: application/x-www-form-urlencoded"));
    assertThat(hits(answer)).containsExactly("k3", "k2");
    assertThat(answer.at("/facets/brand")).isEqualTo(json("[{\"value\":\"Acme\",\"count\":4}]"));
    assertThat(ok(call("GET /v1/search?" + query, ""))).isEqualTo(answer);
    assertThat(hits(ok(call("GET /v1/search?limit=&sort=&fields=&filter=&after=", "")))).hasSize(5);
    assertInvalid(call("GET /v1/search?limit=ten", ""), "limit: must be an integer");
    assertThat(hits(ok(call("GET /v1/search?q=1234", "")))).isEmpty();
    assertThat(ok(client.get("k1", Map.of("fields", "brand"))).get("listing"))
        .isEqualTo(json("{\"id\":\"k1\",\"brand\":\"Acme\"}"));
  }

  @Test
  void aCursorKeepsToItsSnapshot() throws IOException {
    List<String> seen = new ArrayList<>();
    JsonNode page = ok(client.search("{\"limit\":2,\"fresh\":true}"));
    service.commit(DELETE_K2);
    while (page.has("next")) {
      seen.addAll(hits(page));
      assertThat(page.get("next").stringValue()).matches("[A-Za-z0-9_-]+");
      page = ok(after(page.get("next").stringValue(), ",\"fresh\":true"));
      assertThat(page.get("snapshot").longValue()).isEqualTo(1);
    }
    seen.addAll(hits(page));
    assertThat(seen).isEqualTo(ids(0, 5));
  }

  @Test
  void aCursorMayGoOnInTheNewestSnapshot() throws IOException {
    String cursor = firstCursor();
    service.commit(DELETE_K2);
    service.reclaimBefore(2);
    assertProblem(after(cursor, ""), 410, "snapshot_expired", "");
    assertThat(hits(ok(after(cursor, ",\"newest\":true")))).containsExactly("k3", "k4");
    assertThat(service.reads.getLast().tokens()).containsExactly(FakeService.token(1));
  }

  @Test
  void aCursorMustAgreeWithItsRequest() throws IOException {
    String cursor = firstCursor();
    service.commit(DELETE_K2);
    ok(after(cursor, ",\"at\":1"));
    assertInvalid(after(cursor, ",\"at\":2"), "at");
    assertInvalid(after(cursor, ",\"at\":1,\"newest\":true"), "newest");
    assertInvalid(after(cursor, ",\"token\":\"" + FakeService.token(2).encode() + "\""), "token");
    assertInvalid(after(cursor, ",\"q\":\"teapot\""), "after");
    assertInvalid(call("POST /v1/export?after=" + cursor, ""), "after");
  }

  @Test
  void theCursorOfAnotherReleaseIsRefusedAsSuch() throws IOException {
    byte[] cursor = Base64.getUrlDecoder().decode(firstCursor());
    // 0.5.0 has another second byte, and the next release will have another third.
    for (int at : List.of(1, 2)) {
      byte[] other = cursor.clone();
      other[at]++;
      var checksum = new CRC32C();
      checksum.update(other, 0, other.length - Integer.BYTES);
      ByteBuffer.wrap(other).putInt(other.length - Integer.BYTES, (int) checksum.getValue());
      String text = Base64.getUrlEncoder().withoutPadding().encodeToString(other);
      assertInvalid(after(text, ""), "cursor of another release");
    }
  }

  @Test
  void anyDamageToACursorIsFound() throws IOException {
    String cursor = firstCursor();
    for (int i = 0; i < cursor.length(); i++) {
      char other = cursor.charAt(i) == 'A' ? 'B' : 'A';
      assertInvalid(after(cursor.substring(0, i) + other + cursor.substring(i + 1), ""), "after");
      assertInvalid(after(cursor.substring(0, i), ""), "after");
    }
    assertInvalid(after("not a cursor!", ""), "after");
    assertInvalid(after(FakeService.token(1).encode(), ""), "after");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/listings/k1", "/v1/listings/nothing", "/v1/search"})
  void aSnapshotRevokedOnceAReadHasBegunIsNotAnsweredFrom(String path) throws IOException {
    service.onIndexUse = () -> service.reclaimBefore(2);
    assertProblem(call("GET " + path + "?at=1", ""), 410, "snapshot_expired", "snapshot 1");
  }

  @Test
  void aRevokedReadStartsAgainButNotForEver() throws IOException {
    service.commit(DELETE_K2);
    service.reclaimBefore(2);
    service.onRead = _ -> completedFuture(service.pin(service.reads.size()));
    assertThat(hits(ok(client.search("")))).containsExactly("k0", "k1", "k3", "k4");

    service.reads.clear();
    service.onRead = _ -> completedFuture(service.pin(1));
    assertProblem(client.search(""), 503, "lagging", "");
    assertThat(service.reads).hasSize(3);
  }

  @Test
  void aSnapshotThatOutlivesItsPinIsNotCalledExpired() throws IOException {
    service.onIndexUse =
        () -> {
          if (service.reads.size() == 1) {
            service.revokePins();
          }
        };
    assertThat(hits(ok(client.search("{\"at\":1}")))).isEqualTo(ids(0, 5));
    assertThat(service.reads).hasSize(2);
  }

  @Test
  void aPinGrantedAfterTheClientLeftIsReleased() throws IOException {
    var granted = new CompletableFuture<Snapshot>();
    service.onRead = _ -> granted;
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/export", ""));
      await("the read to wait", () -> granted.getNumberOfDependents() > 0);
    }
    pause(Duration.ofMillis(50));
    granted.complete(service.pin(1));
    awaitNoPins();
  }

  @Test
  void aPinGrantedAfterTheServerStoppedIsReleased() throws IOException {
    var granted = new CompletableFuture<Snapshot>();
    service.onRead = _ -> granted;
    try (Wire wire = connect()) {
      wire.send(Wire.request("GET /v1/search", ""));
      await("the read to wait", () -> granted.getNumberOfDependents() > 0);
      server.close();
    }
    granted.complete(service.pin(1));
    assertThat(service.pins).isEmpty();
  }

  @Test
  void damageIsReportedAndNeverServed() throws IOException {
    stock(1000, 500);
    service.damageNewest();
    assertProblem(client.search("{\"limit\":1000}"), 503, "lagging", "damaged");
    assertThat(service.damage).hasSize(1);
  }

  private String firstCursor() throws IOException {
    return ok(client.search("{\"limit\":2}")).get("next").stringValue();
  }

  private Reply after(String cursor, String moreMembers) throws IOException {
    return client.search("{\"limit\":2,\"after\":\"" + cursor + "\"" + moreMembers + "}");
  }

  private static List<String> hits(JsonNode answer) {
    return answer.get("hits").valueStream().map(hit -> hit.get("id").stringValue()).toList();
  }
}
