package tessera.cli.feed;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * A table's first row that names the id's column, and what it shows of how the table was written.
 *
 * @param padded whether a space follows every separator
 */
record TableHeader(long line, char separator, List<String> columns, boolean padded, Look look) {
  /** Both kinds of export have a byte-order mark, {@code id} first, and CRLF. */
  enum Look {
    /** Every name but {@code id} is in quotes that it does not need, and so is the first id. */
    EXPORT,
    /** Every name is in quotes, as from an earlier release's export, or from PowerShell. */
    QUOTED,
    OTHER
  }

  static final Pattern OF_EXPORT =
      Pattern.compile("id([,\t])\"[^\",;\\s]+\"(?:\\1(?:\"[^\"]*+\")++)*+\r\n(?:\"|\\1|\\z)");
  private static final Pattern ALL_QUOTED = Pattern.compile("\"id\"([,\t]\"[^\r\n]*\")?\r\n");
  private static final int MAX_LINE = 20;

  /** Looks in the start of a file. Where several separators would do, the usual one wins. */
  static TableHeader find(
      String start, boolean marked, char usual, boolean quoted, FieldMapping names)
      throws IOException {
    Look look = marked ? lookOf(start) : Look.OTHER;
    Optional<TableHeader> first =
        Stream.of(usual, ',', ';', '\t', '|')
            .flatMap(separator -> findWith(separator, start, quoted, look, names).stream())
            .reduce((best, other) -> other.line < best.line ? other : best);
    if (first.isPresent()) {
      return first.get();
    }
    if (start.isBlank()) {
      throw new IOException("the file is empty");
    }
    if (start.indexOf('\0') >= 0) {
      throw new IOException(
          "this is not text: save it as CSV, or name an --encoding like UTF-16LE");
    }
    throw new IOException(
        "no column is called id: name one with --map COLUMN=id, or remove any line above the"
            + " header that is as wide as it. The file starts with "
            + Json.excerpt(start.strip().lines().findFirst().orElseThrow()));
  }

  /** Whether it starts with all the schema's fields in their order, as a whole export's does. */
  boolean hasColumnsOf(Schema schema) {
    List<String> fields = schema.fields().stream().map(Field::name).toList();
    return columns.size() >= fields.size() && columns.subList(0, fields.size()).equals(fields);
  }

  static CsvReader.CsvReaderBuilder reader(char separator, boolean quoted, boolean padded) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .quoteCharacter(quoted ? '"' : '\uFFFF')
        .trimWhitespacesAroundQuotes(quoted && padded)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /** The names in a row. One that follows a padded separator still has its quotes. */
  static List<String> stripped(List<String> cells) {
    return cells.stream()
        .map(Cells::unguarded)
        .map(name -> name.matches("\"[^\"]*\"") ? name.substring(1, name.length() - 1) : name)
        .toList();
  }

  /** How many columns there are, up to the last that has a name. */
  int namedWidth() {
    int width = columns.size();
    while (look != Look.EXPORT && width > 0 && columns.get(width - 1).isEmpty()) {
      width--;
    }
    return width;
  }

  private static Look lookOf(String start) {
    if (OF_EXPORT.matcher(start).lookingAt()) {
      return Look.EXPORT;
    }
    return ALL_QUOTED.matcher(start).lookingAt() ? Look.QUOTED : Look.OTHER;
  }

  private static Optional<TableHeader> findWith(
      char separator, String start, boolean quoted, Look look, FieldMapping names) {
    List<TableHeader> above = new ArrayList<>();
    try (var rows = reader(separator, quoted, false).ofCsvRecord(start)) {
      for (CsvRecord cells : rows) {
        if (cells.getStartingLineNumber() > MAX_LINE) {
          break;
        }
        TableHeader row = of(cells, separator, look);
        if (row.columns.stream().map(names::fieldOf).anyMatch(FieldMapping.ID::equals)
            && above.stream().allMatch(other -> row.outranks(other, names))) {
          return Optional.of(row);
        }
        above.add(row);
      }
    } catch (CsvParseException | IOException wrongSeparator) {
      // Another may do.
    }
    return Optional.empty();
  }

  /** Otherwise the line above may be the header, and this a row with a cell such as Idaho's ID. */
  private boolean outranks(TableHeader above, FieldMapping names) {
    return namedWidth() > above.namedWidth()
        || above.columns.stream().anyMatch(TableHeader::isFigure)
        || fields(names) > Math.max(1, above.fields(names));
  }

  /** Whether it starts as a number or a date does, which few names do. */
  static boolean isFigure(String cell) {
    return !cell.isEmpty() && Character.isDigit(cell.charAt(0));
  }

  private long fields(FieldMapping names) {
    return columns.stream()
        .map(FieldMapping::loose)
        .distinct()
        .filter(names.known()::contains)
        .count();
  }

  private static TableHeader of(CsvRecord row, char separator, Look look) {
    List<String> cells = row.getFields();
    boolean padded =
        cells.size() > 1 && cells.stream().skip(1).allMatch(cell -> cell.startsWith(" "));
    List<String> columns =
        look == Look.EXPORT ? cells.stream().map(Cells::unguarded).toList() : stripped(cells);
    return new TableHeader(row.getStartingLineNumber(), separator, columns, padded, look);
  }
}
