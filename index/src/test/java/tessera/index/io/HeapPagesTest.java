package tessera.index.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
  @ParameterizedTest
  @CsvSource({"G1, 200, 330", "Serial, -20, 70"})
  void justTheCommittedHeapIsBackedAndOnlyUnderItsCollector(
      String collector, long leastMib, long mostMib) throws IOException {
    Process child =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:+Use" + collector + "GC",
                "-Xms256m",
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HeapPagesTest.class.getName())
            .start();
    assertThat(Long.parseLong(child.inputReader().readLine())).isBetween(leastMib, mostMib);
  }

  static void main() throws IOException {
    long beforeMib = residentMib();
    HeapPages.back();
    System.out.println(residentMib() - beforeMib);
  }

  private static long residentMib() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    return Long.parseLong(status.replaceAll("(?s).*RssAnon:\\s*(\\d+).*", "$1")) >> 10;
  }
}
