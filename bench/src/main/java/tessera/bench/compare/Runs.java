package tessera.bench.compare;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.bench.measure.Result;
import tools.jackson.databind.json.JsonMapper;

/** The runs made under one setting. They are kept in a file, so a later command can add more. */
final class Runs {
  private static final JsonMapper JSON = new JsonMapper();

  /** One line of the file. */
  record Entry(String setting, String engine, Result result) {}

  private final Path file;
  private final String setting;
  private final Map<String, List<Result>> byEngine = new LinkedHashMap<>();

  Runs(Path file, String setting) throws IOException {
    this.file = file;
    this.setting = setting;
    for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
      Entry entry = JSON.readValue(line, Entry.class);
      if (entry.setting.equals(setting)) {
        remember(entry);
      }
    }
  }

  void add(String engine, Result result) throws IOException {
    var entry = new Entry(setting, engine, result);
    Files.writeString(file, JSON.writeValueAsString(entry) + "\n", CREATE, APPEND);
    remember(entry);
  }

  String setting() {
    return setting;
  }

  /** In the order that they first ran. */
  List<String> engines() {
    return List.copyOf(byEngine.keySet());
  }

  List<Result> of(String engine) {
    return byEngine.getOrDefault(engine, List.of());
  }

  List<Result> all() {
    return byEngine.values().stream().flatMap(List::stream).toList();
  }

  private void remember(Entry entry) {
    byEngine.computeIfAbsent(entry.engine, _ -> new ArrayList<>()).add(entry.result);
  }
}
