package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the user says about a file, where the file cannot say it. */
public final class Dialect {
  enum DecimalMark {
    POINT,
    COMMA
  }

  enum DateStyle {
    DMY,
    MDY,
    SECONDS,
    MILLIS
  }

  @Option(
      names = "--map",
      paramLabel = "COLUMN=FIELD",
      description = "Import a column or JSON member as another field, or with COLUMN= not at all.")
  Map<String, String> renames = new LinkedHashMap<>();

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of a file without a byte-order mark, such as windows-1252. Default: UTF-8.")
  Charset encoding = UTF_8;

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "The decimal mark. Default: the one that the first rows prove.")
  @Nullable DecimalMark decimalMark;

  @Option(
      names = "--currency",
      paramLabel = "SIGN",
      description = "The sign or code that numbers may bear. Default: one that a whole column has.")
  @Nullable String currency;

  @Option(
      names = "--dates",
      paramLabel = "dmy|mdy|seconds|millis",
      description =
          "How to read 01/02/2026, or a count from 1970. Default: as the first rows prove.")
  @Nullable DateStyle dateStyle;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Of dates and times that name none, such as UTC or Europe/Berlin.")
  @Nullable ZoneId zone;

  @Option(names = "--no-quotes", description = "In a table, a quotation mark is ordinary text.")
  boolean unquoted;
}
