package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.client.FakeCluster.problem;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.FakeCluster.Answer;
import tessera.client.FakeCluster.Script;

class OtherClusterTest {
  @AutoClose FakeCluster own;
  @AutoClose FakeCluster other;

  @BeforeEach
  void start() throws IOException {
    own = new FakeCluster();
    own.script = answersOf(1);
    other = new FakeCluster();
    other.id = "2";
    other.script = answersOf(2);
  }

  @Test
  void theRefusalOfAListedNodeOfItsOwnIsFinalAtOnce() {
    own.listedAt = node -> own.address(1 + node % 2);
    own.script =
        request ->
            request.body().contains("kettle")
                ? problem(400, "invalid_request")
                : answersOf(1).answer(request);
    try (Tessera tessera = own.client().hedgeAfter(Duration.ofMinutes(1)).connect()) {
      int searches = 20;
      for (int i = 0; i < searches; i++) {
        assertThatThrownBy(() -> tessera.search(Query.of("kettle")))
            .isInstanceOf(RefusedException.class);
      }
      assertThat(own.seen)
          .filteredOn(request -> request.body().contains("kettle"))
          .hasSize(searches);
    }
  }

  @Test
  void addressesOfTwoClustersAreRefused() {
    assertThatThrownBy(() -> Tessera.connect(own.address(0), other.address(0)))
        .hasMessageContainingAll("different clusters", own.address(0), other.address(0));
  }

  /** Each seq and snapshot is the cluster's id. */
  private static Script answersOf(long cluster) {
    byte[] bytes = ByteBuffer.allocate(29).put((byte) 1).putLong(cluster).array();
    String token = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    String answer =
        "{\"seq\":%d,\"snapshot\":%d,\"token\":\"%s\"}\n".formatted(cluster, cluster, token);
    return request -> new Answer(200, answer);
  }
}
