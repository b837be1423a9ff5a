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
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT /v1/listings?id=k0                | {}              | Idempotency-Key
          PUT /v1/listings/k0                   | {"id":"k0"}     | version=N
          DELETE /v1/listings?id=k0             | ''              | Idempotency-Key
          PUT /v1/listings/k0?version=9         | {}              | /v1/listings?id=ID
          PUT /v1/listings/k0?version=9         | {"id":null}     | /v1/listings?id=ID
          PUT /v1/listings/k0?version=9         | {"id":"./k0"}   | /v1/listings?id=ID
          PUT /v1/listings/k0?id=k0&version=9   | {"id":"./k0"}   | /v1/listings?id=ID
          PATCH /v1/listings/k0                 | {"title":"x"}   | /v1/listings?id=ID
          PATCH /v1/listings/k0                 | {"x":{"id":1}}  | /v1/listings?id=ID
          DELETE /v1/listings/k0?version=9      | ''              | /v1/listings?id=ID
          DELETE /v1/listings/k0?id=&version=9  | ''              | /v1/listings?id=ID
          DELETE /v1/listings/k0?id=/k0         | ''              | /v1/listings?id=ID
          GET /v1/listings/k0?id=/k0            | ''              | /v1/listings?id=ID
          GET /v1/listings/a/k0                 | ''              | /v1/listings?id=ID
          GET /v1/listings/%2Fk0                | ''              | /v1/listings?id=ID
          GET /v1/listings/a%2F%2e%2e%2Fk0      | ''              | /v1/listings?id=ID
          GET /v1/listings/.                    | ''              | /v1/listings?id=ID
          PUT /v1/config/synonyms               | {"synonyms":[]} | if_since
          PUT /v1/config/synonyms?if_since=     | {"synonyms":[]} | Idempotency-Key
          DELETE /v1/config/reindex             | ''              | Idempotency-Key
          DELETE /v1/config/adding              | ''              | Idempotency-Key
          """)
  void whatAProxyCouldRepeatOrRedirectIsAlwaysRefused(String line, String body, String advice)
      throws IOException {
    stock(1, 0);
    assertInvalid(call(line, body), advice);
    assertInvalid(call(line, body, VIA, "Tessera-Proxy-Safe: paths, repeats"), advice);
    assertThat(service.newestSeq()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET /v1/listings/k0                   | ''                           |
          GET /v1/listings/a%2Fb                | ''                           |
          GET /v1/listings/a/b?id=a/b           | ''                           |
          GET /v1/listings/?id=a/b              | ''                           |
          PUT /v1/listings/a                    | {"id":"a"}                   | k
          PUT /v1/listings/7?version=1          | {"id":7}                     |
          PUT /v1/listings?id=a                 | {}                           | k
          PATCH /v1/listings/a                  | {"id":"a"}                   |
          DELETE /v1/listings/a                 | {"id":"a"}                   | k
          DELETE /v1/listings/a?id=a&version=2  | ''                           |
          POST /v1/writes                       | {"delete":{"id":"a"}}        |
          PUT /v1/config/synonyms               | {"synonyms":[]}              | k
          PUT /v1/config/synonyms               | {"synonyms":[],"if_since":0} |
          PUT /v1/config/synonyms?if_since=0    | {"synonyms":[]}              |
          DELETE /v1/config/reindex             | ''                           | k
          """)
  void theSafeFormsPassWhateverMarkTheyBear(String line, String body, String key)
      throws IOException {
    stock(1, 0);
    service.commit("{\"put\":{\"id\":\"a/b\"}}");
    String header = key == null ? "Accept: */*" : "Idempotency-Key: " + key;
    for (String mark : List.of(VIA, "Via: 1.0 a", "X-Forwarded-For: a", "Forwarded: for=a")) {
      ok(call(line, body, header, mark));
    }
    try (Wire wire =
        connect().send(Wire.request(line, body, header).replace("HTTP/1.1", "HTTP/1.0"))) {
      ok(wire.reply());
    }
  }

  @Test
  void aChangeOfTheConfigurationTakesItsKeyAlong() throws IOException {
    ok(call("DELETE /v1/config/adding", "", "Idempotency-Key: k"));
    assertThat(service.changeKey).isEqualTo("k");
  }

  @Test
  void anExportIsRefusedOnlyWhereItsCutCouldBeHidden() throws IOException {
    String export = "POST /v1/export";
    try (Wire wire = connect().send(export + " HTTP/1.0\r\n\r\n")) {
      assertInvalid(wire.reply(), "proxy_http_version");
    }
    for (String mark : List.of(VARNISH, "Via: 1.0 a", "Via: 1.1 a, HTTP/1.0 b")) {
      assertInvalid(call(export, "{}", mark), "proxy_http_version");
      assertThat(statusOf(export, mark, "Tessera-Proxy-Safe: other, exports")).isEqualTo(200);
    }
    assertThat(statusOf(export, "Via: 1.1 a (b/1.0)", "X-Forwarded-For: a")).isEqualTo(200);
  }

  private int statusOf(String line, String... headers) throws IOException {
    try (Wire wire = connect().send(Wire.request(line, "{}", headers))) {
      return wire.head().status();
    }
  }

  @Test
  void throughVarnishABatchOfUnknownLengthIsRefused() throws IOException {
    String line = "{\"put\":{\"id\":\"a\"}}\n";
    String chunks = "%x\r\n%s\r\n0\r\n\r\n".formatted(line.length(), line);
    String head = Wire.request("POST /v1/writes", "", VARNISH, "Transfer-Encoding: chunked");
    try (Wire wire = connect().send(head + chunks)) {
      assertInvalid(wire.answer().reply(), "Content-Length");
    }
    try (Wire wire = connect().send(head.replace(VARNISH, VIA) + chunks)) {
      ok(wire.reply());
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
    assertProblem(send("POST /v1/writes/settle", head + "|idempotency-key: k"), 409, "settled", "");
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
    ok(send("PUT /v1/listings?id=a&version=1", head));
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
