package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A class that outgrows the limit has more than one job. Split it by those. */
class ClassSizeTest {
  private static final int MOST_LINES = 600;

  @ParameterizedTest
  @ValueSource(strings = {"index", "store", "cluster", "server", "client", "kafka", "cli"})
  void noClassOfTheProductIsTooLong(String module) throws IOException {
    List<Path> sources;
    try (Stream<Path> files = Files.walk(Path.of("..", module, "src", "main", "java"))) {
      sources = files.filter(Files::isRegularFile).toList();
    }
    Map<Path, Integer> tooLong = new TreeMap<>();
    for (Path source : sources) {
      int lines = Files.readAllLines(source).size();
      if (lines > MOST_LINES) {
        tooLong.put(source, lines);
      }
    }
    assertThat(sources).isNotEmpty();
    assertThat(tooLong).as("files of over %d lines", MOST_LINES).isEmpty();
  }
}
