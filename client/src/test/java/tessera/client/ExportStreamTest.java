package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.client.FakeCluster.page;
import static tessera.client.FakeCluster.problem;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.FakeCluster.Answer;
import tools.jackson.databind.JsonNode;

class ExportStreamTest {
  private static final int LISTINGS = 8;
  private static final int PER_CURSOR = 3;
  private static final List<String> IDS =
      IntStream.range(0, LISTINGS).mapToObj(n -> "a" + n).toList();

  @AutoClose FakeCluster cluster;
  @AutoClose Tessera tessera;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster();
    tessera = cluster.client().connect();
  }

  @Test
  void itIsExactWhereverTwoResponsesAreCut() {
    int length = lines(0).length();
    for (int cut = 0; cut < length; cut += 3) {
      int first = cut;
      int second = cut * 7 % length;
      var legs = new AtomicInteger();
      serve(
          whole ->
              switch (legs.getAndIncrement()) {
                case 0 -> whole.substring(0, Math.min(first, whole.length()));
                case 1 -> whole.substring(0, Math.min(second, whole.length()));
                default -> whole;
              });
      assertThat(export()).as("cut at %d and %d", first, second).isEqualTo(IDS);
    }
  }

  @Test
  void itGoesOnAfterARetryableErrorAndThrowsAFinalOne() {
    var legs = new AtomicInteger();
    serve(whole -> legs.getAndIncrement() == 0 ? endWith(whole, 503, "lagging") : whole);
    assertThat(export()).isEqualTo(IDS);
    JsonNode resumed = cluster.last().json();
    assertThat(resumed.path("at").asInt()).isEqualTo(5);
    assertThat(resumed.has("fresh")).isFalse();

    serve(whole -> endWith(whole, 410, "snapshot_expired"));
    assertThatThrownBy(this::export).hasMessageContaining("snapshot_expired");
  }

  @Test
  void noDeleteIsSkippedWhenAnEarlierOneExpiresBetweenTwoResponses() {
    String deleted = "{\"versions\":{\"deleted\":true,\"whole\":1},\"listing\":{\"id\":\"%s\"}}\n";
    String done = "{\"done\":true}\n";
    var legs = new AtomicInteger();
    serve(
        whole ->
            whole.replace(
                done,
                legs.getAndIncrement() == 0
                    ? deleted.repeat(3).formatted("x", "y", "z")
                    : deleted.repeat(2).formatted("y", "z") + done));
    assertThat(export()).hasSize(LISTINGS + 3).endsWith("x", "y", "z");
  }

  @Test
  void aStartThatIsSlowOnEveryNodeIsGivenLonger() {
    cluster.script =
        request -> {
          Thread.sleep(2200);
          return new Answer(200, lines(0));
        };
    try (Tessera patient = cluster.client().readTimeout(Duration.ofSeconds(40)).connect();
        ExportStream export = patient.export(Query.all())) {
      assertThat(export.stream().map(Listing::id)).isEqualTo(IDS);
    }
  }

  @Test
  void cursorsAloneAreProgress() {
    goesOnWhenReadLateAndCutAfter("{\"cursor\":\"0\"}\n");
  }

  @Test
  void itGoesOnIfItsFirstNodeDiesLateAndBeforeAnyListing() {
    goesOnWhenReadLateAndCutAfter("");
  }

  private void goesOnWhenReadLateAndCutAfter(String lines) {
    var legs = new AtomicInteger();
    String opening = page(5).body() + "\n";
    serve(whole -> legs.getAndIncrement() == 0 ? opening + lines : whole);
    Duration timeout = Duration.ofSeconds(3);
    try (Tessera hasty = cluster.client().readTimeout(timeout).connect();
        ExportStream export = hasty.export(Query.all())) {
      Instant late = Instant.now().plus(timeout);
      while (!Instant.now().isAfter(late)) {
        LockSupport.parkNanos(50_000_000);
      }
      assertThat(export.stream().map(Listing::id)).isEqualTo(IDS);
    }
  }

  private List<String> export() {
    try (ExportStream export = tessera.export(Query.all().fresh())) {
      return export.stream().map(Listing::id).toList();
    }
  }

  private void serve(UnaryOperator<String> damage) {
    cluster.script =
        request ->
            request.target().equals("/v1/export")
                ? new Answer(200, damage.apply(lines(request.json().path("after").asInt(0))))
                : page(5);
  }

  private static String endWith(String whole, int status, String code) {
    return whole.substring(0, whole.indexOf("{\"done\""))
        + "{\"error\":%s}\n".formatted(problem(status, code).body());
  }

  private static String lines(int from) {
    var lines = new StringBuilder(page(5).body()).append('\n');
    for (int n = from; n < LISTINGS; n++) {
      lines.append("{\"listing\":{\"id\":\"a%d\"}}\n".formatted(n));
      if ((n + 1) % PER_CURSOR == 0) {
        lines.append("{\"cursor\":\"%d\"}\n".formatted(n + 1));
      }
    }
    return lines.append("{\"done\":true}\n").toString();
  }
}
