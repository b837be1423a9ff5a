package tessera.bench.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.search.lucene.TunedLucene;

class RaceTest {
  private final Catalogue catalogue = new Catalogue(20_000, 6);

  @Test
  void bothEnginesGiveTheSameAnswersAndADifferenceIsNoticed(@TempDir Path home) throws IOException {
    Contestant tessera = new TesseraIndex(catalogue, home.resolve("tessera"));
    Contestant lucene = TunedLucene.open(catalogue, home.resolve("lucene"));
    assertThat(new Race(catalogue.workload(), List.of(tessera, lucene)).run(3_000))
        .allSatisfy(times -> assertThat(times.parts()).hasSize(5));

    Contestant fewer = new TesseraIndex(new Catalogue(2_000, 2), home.resolve("fewer"));
    assertThatThrownBy(() -> new Race(catalogue.workload(), List.of(fewer, lucene)).run(100))
        .hasMessageContaining("differ");
  }
}
