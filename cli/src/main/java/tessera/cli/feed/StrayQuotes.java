package tessera.cli.feed;

import java.util.Arrays;
import java.util.List;

/**
 * Tells a cell of several lines from rows that lie between two stray quotation marks. Both are
 * valid CSV, but only in the second would each line be a whole row if the marks were plain text.
 */
final class StrayQuotes {
  private StrayQuotes() {}

  /** The line on which a mark opens a cell that holds rows, or 0 if none does. */
  static long lineOfStray(List<String> cells, long firstLine, TableHeader header, int idColumn) {
    long line = firstLine;
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
        String[] lines = cell.split("\r\n|[\r\n]", -1);
        boolean isLongId = column == idColumn && cell.strip().lines().count() > 1;
        if (isLongId || holdsRows(lines, column, cells.size() - 1 - column, header)) {
          return line;
        }
        line += lines.length - 1;
      }
    }
    return 0;
  }

  /** Prose may have one line with just a row's separators by chance, so it takes two. */
  private static boolean holdsRows(String[] lines, int before, int after, TableHeader header) {
    // Rows may end with a separator that the header lacks, or the other way round.
    int fewest = header.namedWidth() - 1;
    int most = Math.max(header.columns().size() - 1, before + after);
    int last = lines.length - 1;
    int rows = 0;
    boolean hasSeparator = false;
    for (int i = 0; i <= last; i++) {
      int inside = separators(lines[i], header);
      int all = (i == 0 ? before : 0) + inside + (i == last ? after : 0);
      boolean isRow = all >= fewest && all <= most;
      rows += isRow ? 1 : 0;
      hasSeparator |= isRow && inside > 0;
    }
    return rows >= 2
        && 2L * rows > Arrays.stream(lines).filter(l -> !l.isBlank()).count()
        && hasSeparator;
  }

  /** A comma or a semicolon before a space is punctuation. */
  private static int separators(String line, TableHeader header) {
    char separator = header.separator();
    boolean mayBeProse = (separator == ',' || separator == ';') && !header.padded();
    int count = 0;
    for (int at = line.indexOf(separator); at >= 0; at = line.indexOf(separator, at + 1)) {
      count += mayBeProse && line.startsWith(" ", at + 1) ? 0 : 1;
    }
    return count;
  }
}
