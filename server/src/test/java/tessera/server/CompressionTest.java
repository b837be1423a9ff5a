package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest extends ServerFixture {
  private final HttpClient http = HttpClient.newHttpClient();

  @AfterEach
  void closeClient() {
    http.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/search", "/v1/export"})
  void anAnswerUnpacksToThePlainOne(String path) throws Exception {
    stock(3500, 300);
    byte[] plain = post(path, "identity").body().readAllBytes();

    HttpResponse<InputStream> answer = post(path, "br, GZIP;q=0.5");

    assertThat(answer.headers().allValues("content-encoding")).containsExactly("gzip");
    byte[] packed = answer.body().readAllBytes();
    assertThat(packed.length).isLessThan(plain.length / 4);
    assertThat(new GZIPInputStream(new ByteArrayInputStream(packed))).hasBinaryContent(plain);
  }

  @ParameterizedTest
  @ValueSource(strings = {"br", "gzip;q=0", "gzip ; q=0.000", "gzipped"})
  void itIsPlainForThoseWhoDoNotAsk(String codings) throws Exception {
    stock(30, 300);
    assertThat(post("/v1/search", codings).body()).asString(UTF_8).startsWith("{\"snapshot\"");
  }

  @Test
  void aCutExportDoesNotUnpackAsWhole() throws Exception {
    var random = new Random(1);
    for (int n = 0; n < 40; n++) {
      String noise = new BigInteger(800_000, random).toString(16);
      service.commit("{\"put\":{\"id\":\"k%d\",\"note\":\"%s\"}}".formatted(n, noise));
    }
    var unpacked = new GZIPInputStream(post("/v1/export", "gzip").body());
    var lines = new BufferedReader(new InputStreamReader(unpacked, UTF_8));
    assertThat(lines.readLine()).startsWith("{\"snapshot\":40");

    service.commit("{\"delete\":{\"id\":\"k1\"}}");
    service.reclaimBefore(41);
    awaitNoPins();

    assertThatThrownBy(lines::readAllLines).isInstanceOf(IOException.class);
  }

  private HttpResponse<InputStream> post(String path, String codings) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create("http://" + client.address() + path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Accept-Encoding", codings)
            .POST(BodyPublishers.ofString("{}"))
            .build(),
        BodyHandlers.ofInputStream());
  }
}
