package tessera.cli.feed;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tools.jackson.databind.node.ObjectNode;

/** The rows under the header of a CSV or TSV file. */
final class TableRows implements Rows {
  private static final int HEADER_CHARS = 1 << 16;
  private static final Pattern ROUNDED_ID = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d+");
  private static final Pattern FLOAT_ID = Pattern.compile("\\d+[.,]0+|\\d{1,3}(,\\d{3})+");
  private static final Pattern FURNITURE = Pattern.compile("(?i)(grand |sub)?total:?|[-=]{3,}");

  private final Text text;
  private final Names names;
  private final Header header;
  private final List<String> fields;
  private final Iterator<CsvRecord> records;

  TableRows(Text text, char usualSeparator, boolean quoted, Names names) throws IOException {
    this.text = text;
    this.names = names;
    var reader = new BufferedReader(text);
    reader.mark(HEADER_CHARS);
    char[] start = new char[HEADER_CHARS];
    int length = IOUtils.read(reader, start);
    reader.reset();
    header = Header.find(new String(start, 0, length), usualSeparator, quoted, names);
    fields = header.columns().stream().map(names::fieldOf).toList();
    requireUsableHeader();
    records = Header.reader(header.separator(), quoted).ofCsvRecord(reader).iterator();
  }

  /** Whether the separator leaves no room for decimal commas. */
  boolean isCommaSeparated() {
    return header.separator() == ',';
  }

  long headerLine() {
    return header.line();
  }

  @Override
  public @Nullable Row next() throws IOException {
    try {
      for (text.startRow(); records.hasNext(); text.startRow()) {
        CsvRecord record = records.next();
        List<String> cells = record.getFields();
        if (record.getStartingLineNumber() > header.line() && holdsData(cells, record)) {
          long sizeChars = cells.stream().mapToLong(cell -> cell.length() + 1L).sum();
          return new Row(record.getStartingLineNumber(), sizeChars, () -> members(cells));
        }
      }
      return null;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IOException(
          cause.getMessage() + " (if quotation marks are ordinary text here, give --no-quotes)");
    }
  }

  /** Files that were joined repeat their header. */
  private boolean holdsData(List<String> cells, CsvRecord record) {
    boolean repeatsHeader =
        cells.getFirst().contains(header.columns().getFirst())
            && Header.stripped(record).equals(header.columns());
    return !repeatsHeader && !cells.stream().allMatch(String::isBlank);
  }

  private ObjectNode members(List<String> cells) {
    if (cells.size() < header.columns().size() && hasNameFrom(cells.size())) {
      throw wrongWidth(cells);
    }
    ObjectNode members = Json.MAPPER.createObjectNode();
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (cell.isBlank()) {
        continue;
      }
      if (i >= fields.size()) {
        throw wrongWidth(cells);
      }
      if (header.columns().get(i).isEmpty()) {
        throw BadRow.value(cell, "is in column " + (i + 1) + ", which has no name");
      }
      String field = fields.get(i);
      if (!field.equals(Names.DROPPED)) {
        text.requireDecoded(cell);
        if (field.equals(Names.ID)) {
          requireIntactId(cell.strip());
        }
        members.set(field, Cells.read(cell));
      }
    }
    return members;
  }

  private static void requireIntactId(String id) {
    if (ROUNDED_ID.matcher(id).matches() || FLOAT_ID.matcher(id).matches()) {
      throw BadRow.value(
          id, "looks like an id that was reformatted as a number: save that column as text");
    }
    if (FURNITURE.matcher(id).matches()) {
      throw BadRow.value(id, "does not look like an id: remove the row, or write '" + id);
    }
  }

  private boolean hasNameFrom(int column) {
    return header.columns().stream().skip(column).anyMatch(name -> !name.isEmpty());
  }

  private BadRow wrongWidth(List<String> cells) {
    return new BadRow("has " + cells.size() + " cells, where the header has " + fields.size());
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
    for (int i = 0; i < fields.size(); i++) {
      int first = fields.indexOf(fields.get(i));
      if (first < i && !fields.get(i).equals(Names.DROPPED)) {
        throw new IOException(
            "the columns \"%s\" and \"%s\" are both for the field %s: rename one, or use --map"
                .formatted(header.columns().get(first), header.columns().get(i), fields.get(i)));
      }
    }
  }
}
