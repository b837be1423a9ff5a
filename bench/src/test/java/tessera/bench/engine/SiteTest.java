package tessera.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SiteTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void theStatusOfAProcessThatFailsIsKeptWithItsLog(@TempDir Path folder) throws Exception {
    Path logs = folder.resolve("logs");
    try (var site = new Site(folder, logs, Cores.divide(1, 1, 1), 0)) {
      site.startHelper("lasting", List.of("sleep", "600"));
      site.startHelper("failing", List.of("sh", "-c", "echo no memory; exit 137")).waitFor();
    }

    assertThat(logs.resolve("ended.txt")).content().matches("failing ended at .* status 137\n");
    assertThat(logs.resolve("failing.log")).hasContent("no memory");
  }

  @Test
  void theNodesHeapsAndIndexesFitTheMachineTogether() {
    long machineBytes = 96L << 30;
    long indexBytes = TesseraStarter.indexBytesOfEach(machineBytes, "-Xmx4g -Xmx8192m", 3, 3);

    assertThat(3 * ((8L << 30) + indexBytes))
        .isBetween(machineBytes * 3 / 4, machineBytes * 15 / 16);
  }
}
