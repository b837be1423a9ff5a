package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Operation;
import tessera.client.Tessera;
import tessera.client.Written;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Bad lines and backfills, by the manual's recipes and through the Java client. */
class FeedsIT extends InBothLayouts {
  @Test
  void badLinesAreSkippedAndABackfillApplies(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    try (Tessera tessera = Tessera.connect(bed.addresses())) {
      Map<String, String> node = Map.of("NODE", "http://" + bed.addresses()[1]);
      assertThat(lists(Manual.run("api.md", "Skipping invalid lines", directory, node)))
          .isEqualTo(lists(Manual.block("api.md", "Skipping invalid lines", "json")));
      assertThat(lists(Manual.run("versions.md", "Backfills", directory, node)))
          .isEqualTo(lists(Manual.block("versions.md", "Backfills", "json")));
      assertThat(tessera.getFresh("b1").orElseThrow().toString()).contains("Acme");

      Operation bad = Operation.put(Map.of("id", "b3", "price", "free"));
      Operation again = Operation.patch("b1", Map.of("brand", "Zenith")).versionOrEqual(7);
      assertThat(tessera.writeSkippingInvalid(List.of(bad, again, bad)).rejected())
          .map(Written.Rejected::line)
          .containsExactly(1, 3);
      assertThat(tessera.get("b1").orElseThrow().toString()).contains("Zenith");
      assertThat(tessera.writeSkippingInvalid(Collections.nCopies(10_000, bad)).rejected())
          .hasSize(10_000);
      assertThat(tessera.get("b3")).isEmpty();
    }
  }

  private static JsonNode lists(String answer) {
    return Json.parse(answer).asObject().without(List.of("seq", "token"));
  }
}
