package tessera.cli.feed;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.index.Json;

/** A table's first row that names the id's column, and the separator with which it does so. */
record Header(long line, char separator, List<String> columns) {
  private static final int MAX_LINE = 20;

  /** Looks in the start of a file. Where several separators would do, the usual one wins. */
  static Header find(String start, char usual, boolean quoted, Names names) throws IOException {
    Optional<Header> first =
        Stream.of(usual, ',', ';', '\t', '|')
            .flatMap(separator -> findWith(separator, start, quoted, names).stream())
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

  static CsvReader.CsvReaderBuilder reader(char separator, boolean quoted) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .quoteCharacter(quoted ? '"' : '\uFFFF')
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  private static Optional<Header> findWith(
      char separator, String start, boolean quoted, Names names) {
    try (Stream<CsvRecord> rows = reader(separator, quoted).ofCsvRecord(start).stream()) {
      return rows.takeWhile(row -> row.getStartingLineNumber() <= MAX_LINE)
          .map(row -> new Header(row.getStartingLineNumber(), separator, stripped(row)))
          .filter(row -> row.columns.stream().map(names::fieldOf).anyMatch(Names.ID::equals))
          .findFirst();
    } catch (CsvParseException wrongSeparator) {
      return Optional.empty();
    }
  }

  static List<String> stripped(CsvRecord row) {
    return row.getFields().stream()
        .map(cell -> Cells.isGuarded(cell) ? cell.substring(1) : cell.strip())
        .toList();
  }
}
