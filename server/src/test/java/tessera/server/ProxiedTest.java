package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Reply;

/** The forms of request that a proxy with its defaults can turn into another. */
class ProxiedTest extends ServerFixture {
  private static final String VIA = "Via: 1.1 proxy";
  private static final String VARNISH = "X-Varnish: 2";

  @ParameterizedTest
  @CsvSource({
    "GET /v1/listings/k0, paths, ?id=",
    "PATCH /v1/listings/k0, paths, ?id=",
    "PUT /v1/listings?id=k0, repeats, Idempotency-Key",
    "DELETE /v1/listings?id=k0, repeats, proxy_next_upstream",
    "DELETE /v1/config/reindex, repeats, proxy_next_upstream",
    "POST /v1/export, exports, proxy_http_version"
  })
  void anUnsafeFormIsRefusedUnlessItIsVouchedFor(String line, String word, String advice)
      throws IOException {
    stock(1, 0);
    String body = line.startsWith("P") ? "{}" : "";
    for (String mark : new String[] {VIA, "X-Forwarded-For: 10.0.0.1", "X-Real-IP: 10.0.0.1"}) {
      assertInvalid(call(line, body, mark), advice);
    }
    try (Wire wire = connect().send(line + " HTTP/1.0\r\n\r\n")) {
      assertInvalid(wire.answer().reply(), advice);
    }
    assertThat(ok(client.get("k0")).at("/listing/title").asString()).isEqualTo("red kettle");
    try (Wire wire = connect()) {
      wire.send(Wire.request(line, body, VIA, "Tessera-Proxy-Safe: other, " + word));
      assertThat(wire.head().status()).isEqualTo(200);
    }
  }

  @Test
  void theSafeFormsPass() throws IOException {
    ok(call("PUT /v1/listings?id=a", "{}", VIA, "Idempotency-Key: k"));
    ok(call("GET /v1/listings?id=a", "", VIA));
    ok(call("POST /v1/writes", "{\"delete\":{\"id\":\"a\"}}", VIA));
  }

  @Test
  void aBatchOfUnknownLengthIsRefused() throws IOException {
    String line = "{\"put\":{\"id\":\"a\"}}\n";
    String chunks = "%x\r\n%s\r\n0\r\n\r\n".formatted(line.length(), line);
    String head = Wire.request("POST /v1/writes", "", VIA, "Transfer-Encoding: chunked");
    try (Wire wire = connect().send(head + chunks)) {
      assertInvalid(wire.answer().reply(), "Content-Length");
    }
  }

  @Test
  void aGetWithABodyIsRefusedEvenWithNoProxy() throws IOException {
    assertInvalid(call("GET /v1/search", "{\"q\":\"kettle\"}"), "POST");
  }

  @Test
  void aSecondContentEncodingIsNotIgnored() throws IOException {
    String identity = "Content-Encoding: identity";
    assertInvalid(
        call("POST /v1/search", "{}", identity, "Content-Encoding: gzip"), "uncompressed");
    ok(call("POST /v1/search", "{}", identity));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"search", "search?limit=1", "listings?id=k0", "config", "config/synonyms"})
  void aGetWhoseBodyVarnishMayHaveDroppedIsRefused(String target) throws IOException {
    stock(1, 0);
    assertInvalid(call("GET /v1/" + target, "", VARNISH), "return (pipe)");
    ok(call("GET /v1/" + target, "", VARNISH, "Tessera-Proxy-Safe: bodies"));
  }

  @Test
  void behindAProxyThatHidesDeparturesAChangeNeedsADeadline() throws IOException {
    String head = "Host: localhost|" + VARNISH;
    for (String path : List.of("/v1/writes", "/v1/cluster/handover", "/v1/config/reindex")) {
      assertInvalid(send("POST " + path, head + "|idempotency-key: k"), "return (pipe)");
    }
    assertThat(service.newestSeq()).isZero();
    ok(send("POST /v1/search", head));
    String patch = "PATCH /v1/listings?id=a";
    ok(send(patch, head + "|tessera-deadline: " + Long.MAX_VALUE));
    ok(send(patch, head + "|tessera-proxy-safe: departures"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Host: localhost|Connection: close",
        "Host: localhost|User-Agent: curl|Accept: */*|Connection: close",
        "Accept-Encoding: identity|Host: localhost|User-Agent: Python-urllib|Connection: close",
        "Host: localhost|Connection: keep-alive|User-Agent: Mozilla",
        "host: localhost|connection: keep-alive|accept: */*|user-agent: node",
        "accept: */*|host: localhost",
        "host: localhost|accept: */*|user-agent: AHC/2.1",
        "host: localhost",
        "Host: localhost|Connection: close|Accept: application/json",
        "user-agent: any|host: localhost|accept: */*"
      })
  void clientsOwnHeadsAreNotTakenForAProxys(String head) throws IOException {
    ok(send("PUT /v1/listings/a", head));
  }

  /** With an empty object as its body, and just these headers before the length. */
  private Reply send(String line, String head) throws IOException {
    String request = line + " HTTP/1.1|" + head + "|content-length: 2||{}";
    try (Wire wire = connect().send(request.replace("|", "\r\n"))) {
      return wire.reply();
    }
  }

  @Test
  void anEncodedCommaAmongIdsIsRefused() throws IOException {
    assertInvalid(call("GET /v1/search?pinned=red%2CL", ""), "JSON");
    ok(call("GET /v1/search?pinned=%5B%22red%2CL%22%5D", ""));
    ok(call("GET /v1/search?pinned=red,L&fields=title%2Cbrand", ""));
  }
}
