package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class ProfileTest extends ServerFixture {
  private static final String PAGE =
      """
      {"q":"kettle","sort":"relevance","facets":["brand"],"highlight":["title"],"limit":3""";

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itAddsStagesAndCountsAndChangesNothingElse(int partitions) throws IOException {
    stock(40, 0);
    if (partitions > 1) {
      service.partitions = new MirroredPartitions(service);
      restart(HttpLimits.DEFAULT, ReadLimits.DEFAULT);
    }
    var answer = (ObjectNode) ok(client.search(PAGE + ",\"profile\":true}"));
    JsonNode profile = answer.remove("profile");
    assertThat(answer).isEqualTo(ok(client.search(PAGE + "}")));

    JsonNode micros = profile.get("micros");
    assertThat(micros.propertyNames())
        .filteredOn(stage -> micros.get(stage).longValue() > 0)
        .contains("parse", "plan", "match", "facets", "order", "score", "write", "highlight");
    assertThat(micros.get("wait").longValue() > 0).isEqualTo(partitions > 1);
    JsonNode counts = profile.get("counts");
    assertThat(counts.get("faceted").intValue()).isEqualTo(40 * partitions);
    assertThat(counts.get("scored").intValue()).isEqualTo(40 * partitions);
    assertThat(counts.get("hits").intValue()).isGreaterThanOrEqualTo(3);
    assertThat(counts.get("batches").intValue()).isPositive();
    int asks = counts.get("asks").intValue();
    assertThat(asks > 0).isEqualTo(partitions > 1);
    assertThat(counts.get("segments").intValue()).isEqualTo(Math.max(1, asks));
  }

  @Test
  void eachOfSeveralSearchesHasItsOwnOrNone() throws IOException {
    stock(40, 0);
    String several =
        "{\"searches\":[{\"limit\":2,\"profile\":true},{},{\"limit\":5,\"profile\":true}]}";
    JsonNode results = ok(call("POST /v1/searches", several)).get("results");
    assertThat(results.valueStream().map(page -> page.at("/profile/counts/hits").asInt(-1)))
        .containsExactly(2, -1, 5);
  }

  @Test
  void itIsAFlagInTheUrlToo() throws IOException {
    stock(1, 0);
    assertThat(ok(call("GET /v1/search?profile=true", "")).has("profile")).isTrue();
    assertThat(ok(call("GET /v1/search?profile=false", "")).has("profile")).isFalse();
    assertInvalid(client.search("{\"profile\":1}"), "profile: must be true or false");
  }
}
