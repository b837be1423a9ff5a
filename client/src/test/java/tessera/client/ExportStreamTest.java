package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.client.FakeCluster.page;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.FakeCluster.Answer;

class ExportStreamTest {
  private static final int LISTINGS = 8;
  private static final int PER_CURSOR = 3;

  @AutoClose FakeCluster cluster;
  @AutoClose Tessera tessera;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster();
    tessera = cluster.client().connect();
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
