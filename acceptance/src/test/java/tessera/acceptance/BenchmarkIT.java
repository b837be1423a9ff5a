package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.Security;
import tessera.bench.engine.TesseraEngine;
import tessera.bench.http.Http;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Load;
import tessera.bench.measure.Mix;
import tessera.bench.measure.Result;
import tessera.bench.measure.Run;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.PublicText;

class BenchmarkIT {
  private static final Path BAZAAR_DATA = Path.of("../bench/src/test/resources/bazaar");

  @ParameterizedTest
  @CsvSource({"FLASH, 1, browse/s", "MARKET, 0, paged/s"})
  void measuresARunningClusterAndChecksItsAnswers(
      Mix mix, int batchSize, String classRate, @TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    var everyFeature = new Load.Features(Pattern.compile(".*"), Duration.ofMillis(40));
    Result result = run(mix, batchSize, everyFeature, directory);

    assertThat(result.faults()).isEmpty();
    assertThat(result.checked()).isGreaterThan(750);
    assertThat(result.figures()).containsKeys(classRate, "50-pages/s", "export/s");
    for (String name :
        new String[] {
          "updates/CPU-s",
          "written B/update",
          "shipped B/update",
          "searches/s",
          "exported/s",
          "heavy/s"
        }) {
      assertThat(result.figures().get(name)).as(name).isPositive().isFinite();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SHOP", "BAZAAR"})
  void checksAShopsPagesInFull(Mix mix, @TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    Result result = run(mix, 0, Load.Features.NONE, directory);

    assertThat(result.faults()).isEmpty();
    assertThat(result.checked()).isGreaterThan(50);
    assertThat(result.checkedInPart()).isZero();
    assertThat(result.inspection().answers()).isGreaterThan(50);
  }

  private static Result run(Mix mix, int batchSize, Load.Features features, Path directory)
      throws Exception {
    var load =
        new Load(
            new Catalogue(
                mix, Set.of(), 5_000, Corpus.NONE, Optional.of(PublicText.read(BAZAAR_DATA))),
            100,
            batchSize,
            0,
            50,
            "",
            false,
            false,
            new Load.Besides(1, 5_000, 1, 10),
            features,
            Duration.ofSeconds(1),
            Duration.ofSeconds(3),
            0,
            1);
    Path schema =
        Files.writeString(directory.resolve("schema.json"), load.catalogue().schema().toJson());
    try (LocalCluster cluster =
            LocalCluster.create(
                directory.resolve("cluster"),
                1,
                1,
                Testbed.limits(3, 300, 0),
                Security.NONE,
                "--schema=" + schema);
        var http = new Http()) {
      var engine = TesseraEngine.find(http, cluster.addresses().getFirst().http());
      return new Run(engine, load, 1, _ -> {}).run();
    }
  }
}
