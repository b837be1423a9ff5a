package tessera.cli.feed;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the later headers in tables that were joined into one file. */
final class RepeatedHeaders {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** Room for quotes and spaces around a name. */
  private static final int SLACK_CHARS = 16;

  private final TableHeader header;
  private final int idColumn;
  private final List<String> columns;
  private final Set<String> fields;
  private final Set<String> known;
  private final int longest;
  private String lastId = "";

  RepeatedHeaders(TableHeader header, int idColumn, FieldMapping names) {
    this.header = header;
    this.idColumn = idColumn;
    this.columns = named(header.columns());
    this.known = new HashSet<>(columns);
    this.fields = names.known();
    known.addAll(fields);
    known.removeIf(name -> name.isEmpty() || TableHeader.isFigure(name));
    this.longest = known.stream().mapToInt(String::length).max().orElse(0) + SLACK_CHARS;
  }

  /**
   * Whether the row repeats the header.
   *
   * @throws IOException if it is a header with other columns, since its rows would be misread
   */
  boolean repeatsHeader(List<String> cells, boolean startsQuoted, long line) throws IOException {
    // An export quotes every id, so its rows may hold any text.
    if ((header.look() == TableHeader.Look.EXPORT && startsQuoted) || !isHeader(cells)) {
      lastId = idIn(cells);
      return false;
    }
    if (!named(cells).equals(columns)) {
      throw new IOException(
          "line %d seems to be the header of another table, with other columns: import each alone"
              .formatted(line));
    }
    return true;
  }

  private boolean isHeader(List<String> cells) {
    if (cells.getFirst().startsWith(BYTE_ORDER_MARK) || hasIdsName(cells)) {
      return true;
    }
    Set<String> found = new HashSet<>();
    for (int i = 0; i < cells.size(); i++) {
      String name = cells.get(i).length() <= longest ? nameIn(cells.get(i)) : "";
      // A flag may well hold its own column's name.
      boolean isOwn = i < columns.size() && name.equals(columns.get(i));
      if (fields.contains(name) || (!isOwn && known.contains(name))) {
        found.add(name);
      }
    }
    long names = found.size();
    boolean hasAnId = isNumberedLikeTheLast(idIn(cells)) && !found.contains(FieldMapping.ID);
    // A file that lacks its last line break joins the next one's header to its last row.
    return names >= 2
        && ((!hasAnId && 2 * names > cells.stream().filter(cell -> !cell.isBlank()).count())
            || cells.size() >= header.columns().size() + names);
  }

  /** A digit alone shows nothing, since a column may be called {@code ean13}. */
  private boolean isNumberedLikeTheLast(String id) {
    return DIGITS.matcher(id).find()
        && DIGITS.matcher(id).replaceAll("0").equals(DIGITS.matcher(lastId).replaceAll("0"));
  }

  private String idIn(List<String> cells) {
    return idColumn < cells.size() ? cells.get(idColumn).strip() : "";
  }

  private boolean hasIdsName(List<String> cells) {
    String id = idIn(cells);
    String name = header.columns().get(idColumn);
    return id.equals(name)
        || (id.equalsIgnoreCase(name) && cells.stream().noneMatch(TableHeader::isFigure));
  }

  private static List<String> named(List<String> cells) {
    List<String> names = cells.stream().map(RepeatedHeaders::nameIn).toList();
    return names.reversed().stream().dropWhile(String::isEmpty).toList().reversed();
  }

  private static String nameIn(String cell) {
    return FieldMapping.loose(Cells.unguarded(cell.replace(BYTE_ORDER_MARK, "").replace("\"", "")));
  }
}
