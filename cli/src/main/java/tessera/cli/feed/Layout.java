package tessera.cli.feed;

import static java.util.stream.Collectors.joining;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import tessera.client.Listing;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** An export's text: its start, runs of listings with a separator between them, and its end. */
record Layout(String start, Items items, String separator, String end) {
  /** Tells spreadsheets that the file is UTF-8. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  interface Items {
    String of(List<Listing> listings) throws IOException;
  }

  static Layout of(Format format, List<String> columns) throws IOException {
    return switch (format) {
      case NDJSON -> new Layout("", listings -> lines(listings, "\n") + "\n", "", "");
      case JSON -> new Layout("[\n", listings -> lines(listings, ",\n"), ",\n", "\n]\n");
      case CSV -> table(',', columns);
      case TSV -> table('\t', columns);
      case XML -> throw new IOException("XML is only imported: export NDJSON, JSON, CSV or TSV");
    };
  }

  private static String lines(List<Listing> listings, String separator) {
    return listings.stream().map(Carried::line).collect(joining(separator));
  }

  private static Layout table(char separator, List<String> columns) throws IOException {
    var header = new StringWriter();
    try (CsvWriter csv = writer(header, separator)) {
      csv.writeRecord(columns.stream().map(StringNode::valueOf).map(Cells::write).toList());
    }
    return new Layout(
        BYTE_ORDER_MARK + header, listings -> rows(listings, separator, columns), "", "");
  }

  private static String rows(List<Listing> listings, char separator, List<String> columns)
      throws IOException {
    var rows = new StringWriter();
    try (CsvWriter csv = writer(rows, separator)) {
      for (Listing listing : listings) {
        csv.writeRecord(cells(listing, columns));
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

  private static List<String> cells(Listing listing, List<String> columns) throws IOException {
    JsonNode json =
        listing.versions().isEmpty() ? listing.json() : Json.MAPPER.readTree(Carried.line(listing));
    for (String name : json.propertyNames()) {
      if (!columns.contains(name)) {
        throw new IOException(
            "the listing %s has the field %s, which the first listings lack: list the columns with"
                    .formatted(Json.excerpt(listing.id()), Json.excerpt(name))
                + " --fields, or export NDJSON");
      }
    }
    return columns.stream().map(name -> json.has(name) ? Cells.write(json.get(name)) : "").toList();
  }
}
