package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.net.Address;
import tessera.store.config.Tuning;

class MainTest {
  private static final String NODE = "node --name a --data DIR/a --coordinators 127.0.0.1:1 ";

  @TempDir Path directory;

  private String[] words(String line) {
    return Stream.of(line.split(" ", -1))
        .map(word -> word.replace("DIR", directory.toString()))
        .toArray(String[]::new);
  }

  private void assertFails(String line, int status, String message) {
    var err = new StringWriter();
    assertThat(Main.commandLine().setErr(new PrintWriter(err)).execute(words(line)))
        .isEqualTo(status);
    assertThat(err.toString()).hasLineCount(1).startsWith("tessera: ").contains(message);
  }

  /** Each is refused before it opens a socket. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "frobnicate | 2 | frobnicate",
        "cluster | 2 | Missing required subcommand",
        "status --to localhost | 2 | is not HOST:PORT",
        "status --to localhost:70000 | 2 | between 1 and 65535",
        "cluster up --dir DIR/c --max-lag 5 | 2 | such as 500ms",
        "cluster up --dir DIR/c --max-lag 0s | 2 | from 1ms",
        "cluster up --dir DIR/c --max-pinned-bytes 1GB | 2 | such as 256MiB",
        "cluster up --dir DIR/c --max-lag 20ms | 1 | --max-lag must be from 500ms",
        "init --coordinators 127.0.0.1:1 --max-pinned-bytes 1KiB | 1 | at least 1MiB",
        "cluster up --dir DIR/c --replicas 0 | 1 | --replicas must be from 1",
        "cluster up --dir DIR/c --base-port 65530 | 1 | --base-port must be",
        "cluster down --dir DIR/absent | 1 | absent does not exist",
        "cluster down --dir DIR | 1 | holds no cluster",
        "init --coordinators 127.0.0.1:1 --schema DIR/absent | 1 | absent does not exist",
        "coordinator --id 2 --ensemble 127.0.0.1:1 --data DIR/c | 1 | id must be from 1 to 1",
        "coordinator --id 1 --ensemble 127.0.0.1:1,127.0.0.1:2 --data DIR/c | 1 | 3 apart",
        "node --name a/b --data DIR/a --coordinators 127.0.0.1:1 | 1 | name is 1 to 64",
        "backup take --dir gs://bucket/shop --to 127.0.0.1:1 | 2 | is a URL",
        "backup take --dir me@store:shop --to 127.0.0.1:1 | 2 | names another machine",
        "backup take --dir=~/shop --to 127.0.0.1:1 | 2 | has not expanded the ~",
        "backup take --dir= --to 127.0.0.1:1 | 2 | the path is empty",
        "export gs://bucket/all.csv --to 127.0.0.1:1 | 2 | is a URL",
        "recover --to 127.0.0.1:1 | 1 | --accept-data-loss"
      })
  void aMistakeGetsOneLine(String line, int status, String message) {
    assertFails(line, status, message);
  }

  /** Each has a second mistake, so that even with the guard broken it would open no socket. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "node --name a/b --data DIR/a --coordinators 127.0.0.1:1 --http 0.0.0.0:1 | name is",
        "node --name a/b --data DIR/a --coordinators 127.0.0.1:1 --peer [::]:1 | name is",
        "coordinator --id 9 --ensemble 0.0.0.0:1 --data DIR/c | id must be",
        "init --coordinators 0.0.0.0:1 --schema DIR/absent | does not exist"
      })
  void onlyInsecureAllowsMoreThanLoopback(String line, String secondMistake) {
    assertFails(line, 1, "add --insecure");
    assertFails(line + " --insecure", 1, secondMistake);
  }

  @Test
  void aTakenPortIsNamedBeforeAnythingStarts() throws IOException {
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = Address.loopback(taken.getLocalPort());
      assertFails(NODE + "--http " + address, 1, "cannot listen on " + address);
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void dataThatClusterUpDidNotMakeIsLeftAlone() throws IOException {
    Path theirs = Files.createDirectories(directory.resolve("coordinator-1/version-2"));
    assertFails("cluster up --dir DIR", 1, "holds coordinator-1 but no cluster.json");
    assertFails("cluster up --dir DIR", 1, "holds coordinator-1 but no cluster.json");
    assertThat(theirs).exists();
  }

  @Test
  void advertisedAddressesReplaceBoundOnes() throws IOException {
    String bound = NODE + "--http 0.0.0.0:80 --peer 0.0.0.0:81 --advertise a.example";
    assertThat(addresses(bound)).containsExactly("a.example:80", "a.example:81");
    assertThat(addresses(bound + " --advertise-peer b.example:9"))
        .containsExactly("a.example:80", "b.example:9");
  }

  private List<String> addresses(String line) throws IOException {
    CommandLine parsed = Main.commandLine().parseArgs(words(line)).asCommandLineList().getLast();
    NodeSettings settings = parsed.<NodeCommand>getCommand().settings();
    return List.of(settings.http(), settings.peer());
  }

  @Test
  void unitsAreReadAndWritten() {
    assertThat(Units.parseDuration("10m")).isEqualTo(Duration.ofMinutes(10));
    assertThat(Units.format(Units.parseDuration("120000ms"))).isEqualTo("2m");
    assertThat(Units.parseSize("20GiB").bytes()).isEqualTo(20L << 30);
    assertThat(Units.roughly(1536 << 10)).isEqualTo("1.5 MiB");
  }

  @Test
  void propertiesSetTuning() {
    var properties = new Properties();
    assertThat(TuningProperties.read(properties)).isEqualTo(Tuning.DEFAULT);
    properties.setProperty("tessera.tuning.mergeWidth", "3");
    properties.setProperty("tessera.tuning.flushInterval", "7ms");
    Tuning tuning = TuningProperties.read(properties);
    assertThat(tuning.mergeWidth()).isEqualTo(3);
    assertThat(tuning.flushInterval()).isEqualTo(Duration.ofMillis(7));
  }
}
