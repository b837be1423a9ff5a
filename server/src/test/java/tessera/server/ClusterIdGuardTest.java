package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.cluster.net.Encryption;

class ClusterIdGuardTest extends ServerFixture {
  @Test
  void everyRouteRefusesARequestForAnotherCluster() throws IOException {
    for (String route : server.routes.all()) {
      assertProblem(call(route, "", "Tessera-Cluster: 78"), 421, "wrong_cluster", "another");
    }
    client.keepTo("78");
    assertThat(client.write("{\"put\":{\"id\":\"a\"}}").code()).isEqualTo("wrong_cluster");
    assertThat(call("GET /v1/listings/a", "").code()).isEqualTo("not_found");
  }

  @Test
  void itsOwnIdIsTaken() throws IOException {
    client.keepTo(ok(client.cluster()).path("cluster_id").asString());
    ok(client.write("{\"put\":{\"id\":\"a\"}}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/v1/writes|{\"put\":{\"id\":\"a\"}}",
        "/v1/offsets|{\"offsets\":[{\"log\":1,\"offset\":5,\"leader_epoch\":0}]}"
      })
  void aChangeWhoseBodyArrivesAfterAForcedPromotionIsNotApplied(String path, String body)
      throws IOException {
    try (Wire wire = connect()) {
      wire.send(
          Wire.request(
              "POST " + path,
              "",
              "Tessera-Cluster: 77",
              "Expect: 100-continue",
              "Content-Length: " + body.length()));
      assertThat(wire.head().status()).isEqualTo(100);
      service.clusterId = 78;

      assertProblem(wire.send(body).reply(), 503, "unavailable", "cluster id");
    }
    assertThat(call("GET /v1/listings/a", "").code()).isEqualTo("not_found");
  }

  @Test
  void aStrangerIsToldSoWhateverItsKey() throws IOException {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    restart(
        new ListenerSettings(
            anyPort,
            Encryption.NONE,
            new ApiKeyPolicy(List.of()),
            Optional::empty,
            Optional.empty()));
    assertThat(call("GET /v1/status", "", "Tessera-Cluster: 78").status()).isEqualTo(421);
    assertThat(call("GET /v1/status", "", "Tessera-Cluster: 77").status()).isEqualTo(401);
  }
}
