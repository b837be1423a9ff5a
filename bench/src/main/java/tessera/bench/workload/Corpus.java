package tessera.bench.workload;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tessera.verify.oracle.Json;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * A user's own text for a {@link Market}. Words are escaped as in a JSON string.
 *
 * @param rows none if the listings' words are to be made up
 * @param queries the words of each, the most popular first; none if all are to come from titles
 */
public record Corpus(List<Row> rows, List<List<String>> queries) {
  public static final Corpus NONE = new Corpus(List.of(), List.of());

  private static final Pattern WORD = Pattern.compile("\\S+");

  /** The text of one product. */
  public record Row(List<String> title, List<String> description, String category) {}

  /** Reads CSV with a {@code title}, and perhaps a {@code description} and a {@code category}. */
  public static List<Row> readRows(Path file) throws IOException {
    try (var reader = CsvReader.builder().ofNamedCsvRecord(file)) {
      return some(
          reader.stream().map(Corpus::row).filter(row -> !row.title.isEmpty()).toList(),
          "no row has a \"title\"");
    }
  }

  /** Reads one query from each line. */
  public static List<List<String>> readQueries(Path file) throws IOException {
    try (var lines = Files.lines(file)) {
      return some(
          lines.map(Corpus::words).filter(words -> !words.isEmpty()).toList(), "it has no query");
    }
  }

  private static <T> List<T> some(List<T> all, String otherwise) throws IOException {
    if (all.isEmpty()) {
      throw new IOException(otherwise);
    }
    return all;
  }

  private static Row row(NamedCsvRecord record) {
    return new Row(
        words(record.findField("title").orElse("")),
        words(record.findField("description").orElse("")),
        record.findField("category").orElse(""));
  }

  /** Most words recur, so they are shared. */
  private static List<String> words(String text) {
    return WORD.matcher(text)
        .results()
        .map(MatchResult::group)
        .map(Corpus::escaped)
        .map(String::intern)
        .toList();
  }

  static String unescaped(String escaped) {
    return Json.parse('"' + escaped + '"').asString();
  }

  static String escaped(String text) {
    var escaped = new StringBuilder();
    JsonStringEncoder.getInstance().quoteAsString(text, escaped);
    return escaped.toString();
  }
}
