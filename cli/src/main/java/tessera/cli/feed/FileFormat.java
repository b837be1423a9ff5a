package tessera.cli.feed;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/** How a file of listings is laid out. */
public enum FileFormat {
  CSV,
  TSV,
  JSON,
  NDJSON,
  /** An RSS or Atom feed, which is only imported. */
  XML;

  private static final String GZIP = ".gz";

  /** The format that a file's name gives, in any case and with or without {@code .gz}. */
  public static Optional<FileFormat> of(Path file) {
    String name = lowerCase(file);
    name = isGzip(file) ? name.substring(0, name.length() - GZIP.length()) : name;
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv", "txt" -> Optional.of(CSV);
      case "tsv", "tab" -> Optional.of(TSV);
      case "json" -> Optional.of(JSON);
      case "ndjson", "jsonl" -> Optional.of(NDJSON);
      case "xml", "rss", "atom" -> Optional.of(XML);
      default -> Optional.empty();
    };
  }

  public boolean isTable() {
    return this == CSV || this == TSV;
  }

  static boolean isGzip(Path file) {
    return lowerCase(file).endsWith(GZIP);
  }

  /** Whether the name stands for standard input or output. */
  public static boolean isStandardStream(Path file) {
    return file.toString().equals("-");
  }

  private static String lowerCase(Path file) {
    return file.toString().toLowerCase(Locale.ROOT);
  }
}
