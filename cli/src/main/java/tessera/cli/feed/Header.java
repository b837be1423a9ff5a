package tessera.cli.feed;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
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
 * @param savedLikeExport whether it has a byte-order mark, {@code id} first, every name in quotes
 *     and CRLF, as an export's has
 */
record Header(
    long line, char separator, List<String> columns, boolean padded, boolean savedLikeExport) {
  private static final int MAX_LINE = 20;
  private static final Pattern OF_EXPORT = Pattern.compile("\"id\"([,\t]\"[^\r\n]*\")?\r\n");

  /** Looks in the start of a file. Where several separators would do, the usual one wins. */
  static Header find(String start, boolean marked, char usual, boolean quoted, Names names)
      throws IOException {
    boolean likeExport = marked && OF_EXPORT.matcher(start).lookingAt();
    Optional<Header> first =
        Stream.of(usual, ',', ';', '\t', '|')
            .flatMap(separator -> findWith(separator, start, quoted, likeExport, names).stream())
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
        "no column is called id: name one with --map COLUMN=id. The file starts with "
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
        .map(cell -> Cells.isGuarded(cell) ? cell.substring(1) : cell.strip())
        .map(name -> name.matches("\"[^\"]*\"") ? name.substring(1, name.length() - 1) : name)
        .toList();
  }

  private static Optional<Header> findWith(
      char separator, String start, boolean quoted, boolean likeExport, Names names) {
    try (Stream<CsvRecord> rows = reader(separator, quoted, false).ofCsvRecord(start).stream()) {
      return rows.takeWhile(row -> row.getStartingLineNumber() <= MAX_LINE)
          .map(row -> of(row, separator, likeExport))
          .filter(row -> row.columns.stream().map(names::fieldOf).anyMatch(Names.ID::equals))
          .findFirst();
    } catch (CsvParseException wrongSeparator) {
      return Optional.empty();
    }
  }

  private static Header of(CsvRecord row, char separator, boolean likeExport) {
    List<String> cells = row.getFields();
    boolean padded =
        cells.size() > 1 && cells.stream().skip(1).allMatch(cell -> cell.startsWith(" "));
    return new Header(row.getStartingLineNumber(), separator, stripped(cells), padded, likeExport);
  }
}
