package tessera.cli.feed;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

/** The rows under the header of a CSV or TSV file. */
final class TableRows implements Rows {
  private static final int HEADER_CHARS = 1 << 16;
  private static final Pattern FURNITURE = Pattern.compile("(?i)(grand |sub)?total:?|[-=]{3,}");
  private static final String QUOTE_ADVICE =
      "double each quotation mark inside a quoted cell, or if no cell is quoted, give --no-quotes;"
          + " for \\\" give --backslashes unescape, but for \\\"\" woocommerce or keep";

  private final TextInput text;
  private final FieldMapping names;
  private final Dialect dialect;
  private final TableHeader header;
  private final List<String> fields;
  private final boolean isExport;
  private final CellReader cellReader;
  private final RepeatedHeaders repeatedHeaders;
  private final RowWidths widths;
  private final LineFeed feed;

  /** Which cells of the row that the parser last read were in quotes. */
  private final BitSet quotedCells = new BitSet();

  TableRows(
      TextInput text,
      char usualSeparator,
      Dialect dialect,
      Schema schema,
      FieldMapping names,
      RowWidths widths)
      throws IOException {
    this.text = text;
    this.names = names;
    this.dialect = dialect;
    this.widths = widths;
    var reader = new BufferedReader(text);
    reader.mark(HEADER_CHARS);
    char[] start = new char[HEADER_CHARS];
    int length = IOUtils.read(reader, start);
    reader.reset();
    header =
        TableHeader.find(
            new String(start, 0, length),
            text.isMarked(),
            usualSeparator,
            !dialect.unquoted,
            names);
    isExport =
        header.look() == TableHeader.Look.EXPORT
            || (header.look() == TableHeader.Look.QUOTED && header.hasColumnsOf(schema));
    fields =
        header.columns().stream().map(isExport ? names::exactFieldOf : names::fieldOf).toList();
    requireUsableHeader();
    repeatedHeaders = new RepeatedHeaders(header, fields.indexOf(FieldMapping.ID), names);
    cellReader = new CellReader(header, isExport, dialect, schema, names);
    feed = new LineFeed(reader);
  }

  TableHeader header() {
    return header;
  }

  /** Whether {@code export} wrote it, so that nothing in it is in doubt. */
  boolean isExport() {
    return isExport;
  }

  @Override
  public void readInto(Sink sink) throws IOException {
    while (!readToBadQuote(sink)) {
      long line = feed.line();
      feed.skipRestOfLine();
      sink.accept(Row.bad(line, "has a quotation mark out of place: " + QUOTE_ADVICE));
    }
  }

  /** Returns true at the end of the file, and false on a line that only spoils itself. */
  private boolean readToBadQuote(Sink sink) throws IOException {
    long linesBefore = feed.line();
    Iterator<CsvRecord> records =
        TableHeader.reader(header.separator(), !dialect.unquoted, header.padded())
            .skipEmptyLines(false)
            .build(
                CsvRecordHandler.builder().fieldModifier(new QuoteNoter()).build(),
                unescapes() ? Escapes.masking(feed) : feed)
            .iterator();
    long line = linesBefore + 1;
    try {
      for (text.startRow(); records.hasNext(); text.startRow()) {
        CsvRecord record = records.next();
        // The parser does not count escaped line ends.
        line = Math.max(line, linesBefore + record.getStartingLineNumber());
        List<String> cells = record.getFields();
        // The parser may have read on, to see whether a line feed follows a carriage return.
        long breaks = feed.line() == line ? 0 : breaksIn(cells);
        if (line > header.line() && holdsData(cells, line)) {
          widths.see(cells.size(), header);
          sink.accept(row(cells, line, line + breaks));
        }
        line += breaks + 1;
      }
      return true;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof TextInput.LongRow && feed.line() > line) {
        throw unclosed(line);
      }
      throw new IOException("cannot read line " + line, e.getCause());
    } catch (CsvParseException e) {
      if (feed.line() > line) {
        throw unclosed(line);
      }
      return false;
    }
  }

  private final class QuoteNoter implements FieldModifier {
    @Override
    public String modify(long line, int column, boolean quoted, String cell) {
      quotedCells.set(column, quoted);
      return unescapes() ? Escapes.unmask(cell, quoted, header.separator()) : cell;
    }
  }

  private boolean unescapes() {
    return dialect.backslashes == Dialect.Backslashes.UNESCAPE;
  }

  /** Unless they are told otherwise, PostgreSQL and MySQL write tabs and quote nothing. */
  private boolean mayBeUnquotedDump() {
    return unescapes()
        && header.separator() == '\t'
        && !dialect.trustsQuotes
        && !isExport
        && header.look() != TableHeader.Look.QUOTED;
  }

  /** The lines between may be rows or a cell's text, so none of them can be trusted. */
  private IOException unclosed(long line) {
    return new IOException(
        "a quotation mark in the row on line %d opens a cell that is not properly closed, as far as line %d: %s"
            .formatted(line, feed.line(), QUOTE_ADVICE));
  }

  private Row row(List<String> cells, long line, long lastLine) throws IOException {
    BitSet quoted = quotedCells.get(0, cells.size());
    if (lastLine > line && !quoted.isEmpty() && !isExport && !dialect.trustsQuotes) {
      long stray = StrayQuotes.lineOfStray(cells, line, header, fields.indexOf(FieldMapping.ID));
      if (stray > 0) {
        throw new IOException(
            ("a stray quotation mark on line %d seems to join the rows up to line %d into one:"
                    + " give --no-quotes if no cell is quoted, or --trust-quotes if it is one cell")
                .formatted(stray, lastLine));
      }
    }
    long sizeChars = 0;
    for (String cell : cells) {
      sizeChars += cell.length() + 1L;
    }
    return new Row(line, sizeChars, () -> members(cells, quoted, line, lastLine));
  }

  private static long breaksIn(List<String> cells) {
    return cells.stream().mapToLong(cell -> (cell + ".").lines().count() - 1).sum();
  }

  private boolean holdsData(List<String> cells, long line) throws IOException {
    return !cells.stream().allMatch(String::isBlank)
        && !repeatedHeaders.repeatsHeader(cells, quotedCells.get(0), line);
  }

  private ObjectNode members(List<String> cells, BitSet quoted, long line, long lastLine) {
    if (cells.size() < header.namedWidth() || cells.size() > widths.allowed()) {
      throw wrongWidth(cells, line, lastLine);
    }
    ObjectNode members = Json.MAPPER.createObjectNode();
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (cell.isBlank()) {
        continue;
      }
      if (i >= fields.size()) {
        throw wrongWidth(cells, line, lastLine);
      }
      boolean isUnnamed = header.columns().get(i).isEmpty();
      if (isUnnamed && header.look() != TableHeader.Look.EXPORT) {
        throw BadRow.value(cell, "is in column " + (i + 1) + ", which has no name");
      }
      String field = fields.get(i);
      if (isUnnamed || !field.equals(FieldMapping.DROPPED)) {
        text.requireDecoded(cell);
        if (field.equals(FieldMapping.ID)) {
          requireNoFurniture(cell.strip());
        }
        if (quoted.get(i) && mayBeUnquotedDump()) {
          throw BadRow.value(
              field,
              cell,
              "is in quotation marks, which are text in a database's dump: give --no-quotes, or to drop them, --trust-quotes");
        }
        cellReader.read(cell, quoted.get(i), header.columns().get(i), field, members);
      }
    }
    return isExport ? members.put(MetadataMembers.VERBATIM, true) : members;
  }

  private static void requireNoFurniture(String id) {
    if (FURNITURE.matcher(id).matches()) {
      throw BadRow.value(
          id,
          "does not look like an id: remove the row, or write '"
              + id
              + " and give --apostrophes strip");
    }
  }

  private BadRow wrongWidth(List<String> cells, long line, long lastLine) {
    return new BadRow(
        "has %d cells, where the header names %d".formatted(cells.size(), header.namedWidth())
            + (lastLine > line ? ", and a quotation mark makes it run to line " + lastLine : "")
            + (dialect.backslashes == null && cells.stream().anyMatch(cell -> cell.endsWith("\\"))
                ? ": if a backslash escapes what follows it, give --backslashes unescape"
                : ""));
  }

  private void requireUsableHeader() throws IOException {
    try {
      header.columns().forEach(text::requireDecoded);
    } catch (BadRow e) {
      throw new IOException("the header " + e.getMessage());
    }
    if (!names.unmet().isEmpty()) {
      throw new IOException(
          "--map names %s, but the columns are %s".formatted(names.unmet(), header.columns()));
    }
    if (header.look() == TableHeader.Look.EXPORT
        && !header.columns().contains(MetadataMembers.VERBATIM)) {
      Optional<String> doubtful = names.doubtfulAmong(header.columns());
      if (doubtful.isPresent()) {
        throw new IOException(
            ("the table looks like an export, in which \"%s\" is outside the schema: give --map"
                    + " '%<s=%s' if it is that field, or else --map with another name")
                .formatted(doubtful.get(), names.fieldOf(doubtful.get())));
      }
    }
    if (!fields.contains(FieldMapping.ID)) {
      throw new IOException("no column is called id: name one with --map COLUMN=id");
    }
    for (int i = 0; i < fields.size(); i++) {
      int first = fields.indexOf(fields.get(i));
      if (first < i && !fields.get(i).equals(FieldMapping.DROPPED)) {
        String one = header.columns().get(first);
        String other = header.columns().get(i);
        throw new IOException(
            "the columns \"%s\" and \"%s\" are both for the field %s: %s"
                .formatted(one, other, fields.get(i), remedy(one, other)));
      }
    }
  }

  private String remedy(String one, String other) {
    return names.isRenamed(one) == names.isRenamed(other) && FieldMapping.areAlike(one, other)
        ? "rename one"
        : "drop one with --map '%s=', or keep it with --map '%<s=OTHER'"
            .formatted(names.isRenamed(one) ? other : one);
  }
}
