package tessera.cli.feed;

import static java.util.stream.Collectors.joining;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tessera.client.Listing;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * An export's text: its start, runs of listings with a separator between them, and its end.
 *
 * @param ownRow gives the text of a row that is no listing
 */
public record ExportLayout(
    String start,
    Items items,
    Function<JsonNode, String> ownRow,
    String separator,
    String end,
    String endOfNone,
    CutPoints cutPoints) {
  /** Tells spreadsheets that the file is UTF-8. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** The text of a run of listings. */
  public interface Items {
    String of(List<Listing> listings) throws IOException;
  }

  /** The columns matter only to a table. */
  public static ExportLayout of(FileFormat format, JsonLines lines, List<String> columns)
      throws IOException {
    return switch (format) {
      case NDJSON ->
          new ExportLayout(
              "",
              listings -> joined(listings, lines, "\n") + "\n",
              row -> row + "\n",
              "",
              "",
              lines.none(),
              CutPoints.IN_A_LINE);
      case JSON ->
          new ExportLayout(
              "[\n",
              listings -> joined(listings, lines, ",\n"),
              JsonNode::toString,
              ",\n",
              "\n]\n",
              "\n]\n",
              CutPoints.ANYWHERE);
      case CSV -> table(',', lines, lines.vouchedFor(columns));
      case TSV -> table('\t', lines, lines.vouchedFor(columns));
      case XML -> throw new IOException("XML is only imported: export NDJSON, JSON, CSV or TSV");
    };
  }

  /** Changes, as the lines of a batch that would make them. */
  public static ExportLayout ofChanges(JsonLines lines) {
    return new ExportLayout(
        "",
        changes -> changes.stream().map(lines::operation).collect(joining()),
        row -> row + "\n",
        "",
        "",
        "",
        CutPoints.IN_A_LINE);
  }

  private static String joined(List<Listing> listings, JsonLines lines, String separator) {
    return listings.stream().map(lines::marked).collect(joining(separator));
  }

  private static ExportLayout table(char separator, JsonLines lines, List<String> columns) {
    String header =
        record(columns.stream().map(StringNode::valueOf).map(Cells::write).toList(), separator);
    // An id without quotes tells an import that this is an export, and changes nothing for others.
    String signed = header.replaceFirst("^\"id\"", "id");
    String start = TableHeader.OF_EXPORT.matcher(signed).lookingAt() ? signed : header;
    return new ExportLayout(
        BYTE_ORDER_MARK + start,
        listings -> rows(listings, separator, lines, columns),
        row -> record(cells(row, Map.of(), columns), separator),
        "",
        "",
        "",
        CutPoints.IN_QUOTES);
  }

  private static String record(List<String> cells, char separator) {
    var text = new StringWriter();
    try (CsvWriter csv = writer(text, separator)) {
      csv.writeRecord(cells);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return text.toString();
  }

  private static String rows(
      List<Listing> listings, char separator, JsonLines lines, List<String> columns)
      throws IOException {
    var rows = new StringWriter();
    try (CsvWriter csv = writer(rows, separator)) {
      for (Listing listing : listings) {
        csv.writeRecord(cells(listing, lines, columns));
      }
    }
    return rows.toString();
  }

  /**
   * All is quoted, since a spreadsheet that splits at semicolons might find a formula after one.
   */
  private static CsvWriter writer(StringWriter out, char separator) {
    return CsvWriter.builder()
        .fieldSeparator(separator)
        .quoteStrategy(QuoteStrategies.NON_EMPTY)
        .build(out);
  }

  private static List<String> cells(Listing listing, JsonLines lines, List<String> columns)
      throws IOException {
    JsonNode json = JsonValues.read(lines.unmarked(listing));
    for (String name : json.propertyNames()) {
      if (!columns.contains(name)) {
        throw new IOException(
            "the listing %s has the field %s, which the first listings lack: list the columns with"
                    .formatted(Json.excerpt(listing.id()), Json.excerpt(name))
                + " --fields, or export NDJSON");
      }
    }
    return cells(json, lines.misfitsIn(listing), columns);
  }

  private static List<String> cells(
      JsonNode json, Map<String, JsonNode> misfits, List<String> columns) {
    return columns.stream()
        .map(
            name ->
                misfits.containsKey(name)
                    ? Cells.writeMisfit(misfits.get(name))
                    : json.optional(name).map(Cells::write).orElse(""))
        .toList();
  }
}
