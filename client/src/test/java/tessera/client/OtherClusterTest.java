package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.client.FakeCluster.problem;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.FakeCluster.Answer;
import tessera.client.FakeCluster.Script;

class OtherClusterTest {
  private static final String USE_TLS =
      "{\"code\":\"invalid_request\",\"detail\":\"this node speaks only https://\"}";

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

  /** As through a tunnel. */
  @Test
  void listedAddressesThatLeadElsewhereGetNoWriteAndGiveNoAnswer() {
    own.listedAt = other::address;
    try (Tessera tessera = own.client().connect()) {
      for (int i = 0; i < 20; i++) {
        assertThat(tessera.delete("a").seq()).isEqualTo(1);
      }
      assertThat(other.seen).noneMatch(request -> request.target().equals("/v1/writes"));
    }
    try (Tessera tessera = own.client().connect()) {
      assertThat(tessera.search(Query.all()).snapshot()).isEqualTo(1);
    }
    try (Tessera tessera = own.client().connect();
        ExportStream export = tessera.export(Query.all())) {
      assertThat(export.snapshot()).isEqualTo(1);
    }
  }

  /** As a web server does, or a node that wants TLS. */
  @ParameterizedTest
  @CsvSource({"404,", "404,not_found", "400,invalid_request", "401,unauthenticated"})
  void aStrangersRefusalAtAListedAddressSettlesNothing(int status, String code) {
    other.intercept =
        request -> code == null ? new Answer(status, "<html>") : problem(status, code);
    own.listedAt = other::address;
    try (Tessera tessera = own.client().connect()) {
      assertThat(tessera.search(Query.all()).snapshot()).isEqualTo(1);
    }
    try (Tessera tessera = own.client().connect();
        ExportStream export = tessera.export(Query.all())) {
      assertThat(export.snapshot()).isEqualTo(1);
    }
    try (Tessera tessera = own.client().connect()) {
      var refused = new AtomicBoolean();
      own.intercept =
          request ->
              request.target().equals("/v1/writes") && !refused.getAndSet(true)
                  ? problem(503, "unavailable")
                  : null;
      assertThat(tessera.delete("a").seq()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"<html>", USE_TLS})
  void norDoesItWhereTheStrangerHasTakenThePrimarysAddressUnnoticed(String body) {
    try (Tessera tessera = Tessera.connect(own.address(1))) {
      while (own.seen.isEmpty() || own.last().node() != 0) {
        assertThat(tessera.delete("a").seq()).isEqualTo(1);
      }
      own.intercept = request -> request.node() == 0 ? new Answer(400, body) : null;
      assertThat(tessera.delete("a").seq()).isEqualTo(1);
    }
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
  void whenEveryAddressHasPassedToAnotherClusterAWriteFailsAndIsNotApplied() {
    try (Tessera tessera = own.client().writeTimeout(Duration.ofSeconds(1)).connect()) {
      own.id = "2";
      assertThatThrownBy(() -> tessera.delete("a")).isInstanceOf(TesseraException.class);
      assertThat(own.seen).isEmpty();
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
