package tessera.cli.feed;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the user says about a file, where the file cannot say it. */
public final class Dialect {
  enum DecimalMark {
    POINT,
    COMMA
  }

  enum Apostrophes {
    STRIP,
    KEEP
  }

  enum Backslashes {
    UNESCAPE,
    WOOCOMMERCE,
    KEEP
  }

  enum PointOrder {
    LATLON,
    LONLAT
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
  List<String> renames = new ArrayList<>();

  @Option(
      names = "--split",
      paramLabel = "FIELD=SEPARATOR",
      description = "Make a list of a field's text, such as 'tags=|', or 'tags=\\n' for lines.")
  List<String> splits = new ArrayList<>();

  @Option(
      names = "--unwrap",
      paramLabel = "MEMBER",
      description = "Where JSON has its listings, such as products or hits.hits._source.")
  @Nullable String wrapper;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "The text for no value; '' for none. Default: in a table, NULL and \\N.")
  @Nullable List<String> nulls;

  @Option(
      names = "--apostrophes",
      paramLabel = "strip|keep",
      description =
          "The one in front of '007 or '=1+1. Default: strip, in a table that export wrote.")
  @Nullable Apostrophes apostrophes;

  @Option(
      names = "--backslashes",
      paramLabel = "unescape|woocommerce|keep",
      description = "Whether \\n and \\, are escapes, as a database or WooCommerce writes them.")
  @Nullable Backslashes backslashes;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "Of a file without a byte-order mark, such as windows-1252."
              + " Default: UTF-8, or what XML declares.")
  @Nullable Charset encoding;

  @Option(
      names = "--decimal",
      paramLabel = "[FIELD=]point|comma",
      description = "The decimal mark. Default: the one that each column proves.")
  List<String> decimalMarks = new ArrayList<>();

  @Option(
      names = "--currency",
      paramLabel = "SIGN",
      description = "Reject rows in any other currency. Default: one that a whole column has.")
  @Nullable String currency;

  @Option(
      names = "--dates",
      paramLabel = "[FIELD=]dmy|mdy|seconds|millis",
      description = "How to read 01/02/2026, or a count from 1970. Default: as each column proves.")
  List<String> dateStyles = new ArrayList<>();

  @Option(
      names = "--points",
      paramLabel = "[FIELD=]latlon|lonlat",
      description =
          "The order in a point. Default: latlon, unless its column has one that cannot be.")
  List<String> pointOrders = new ArrayList<>();

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Of dates and times that name none, such as UTC or Europe/Berlin.")
  @Nullable ZoneId zone;

  @Option(names = "--no-quotes", description = "In a table, a quotation mark is ordinary text.")
  boolean unquoted;

  @Option(
      names = "--trust-quotes",
      description =
          "Quotation marks enclose a cell, even in a dump or if its lines look like rows.")
  boolean trustsQuotes;

  @Option(
      names = "--trust-codes",
      description =
          "Keep ids, keywords and attributes that look damaged, such as 4.1E+12 or 1-Mar.")
  boolean trustsCodes;

  /** The members that lead to the listings. */
  List<String> path() {
    return wrapper == null || wrapper.isEmpty() ? List.of() : List.of(wrapper.split("\\.", -1));
  }
}
