package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.server.read.Warming;

class WarmingTest extends ServerFixture {
  private static final int LARGE = 100;

  private final AtomicInteger rehearsals = new AtomicInteger();

  @BeforeEach
  void countRehearsals() {
    service.onIndexUse =
        () -> {
          if (Thread.currentThread().getName().equals("rehearsal")) {
            rehearsals.incrementAndGet();
          }
        };
  }

  @Test
  void aLargeCatalogueIsReadyOnceLoadedAndRehearsedAndIsServedMeanwhile() throws IOException {
    stock(LARGE, 0);
    service.loading = true;
    server.warm(new Warming.Limits(LARGE, Duration.ofSeconds(1)));
    assertProblem(client.ready(), 503, "lagging", "warming");
    ok(client.search("{}"));
    assertThat(rehearsals).hasValue(0);

    service.loading = false;
    await("readiness", this::isReady);
    assertThat(rehearsals).hasValueGreaterThan(2);

    service.loading = true;
    assertProblem(client.ready(), 503, "lagging", "warming");
    service.loading = false;
    ok(client.ready());
  }

  @Test
  void aSmallCatalogueIsReadyAtOnce() throws IOException {
    stock(LARGE - 1, 0);
    service.loading = true;
    server.warm(new Warming.Limits(LARGE, Duration.ofHours(1)));
    ok(client.ready());
  }

  private boolean isReady() {
    try {
      return client.ready().isOk();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
