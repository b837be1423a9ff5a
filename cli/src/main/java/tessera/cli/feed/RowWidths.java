package tessera.cli.feed;

/**
 * How many cells a table's rows may have. An empty cell past the header is harmless if every row
 * has one. If only some have, a separator inside a value has pushed the others along.
 *
 * <p>The first reading counts, on one thread. Until it has ended, any width is allowed.
 */
final class RowWidths {
  private int headerCells;
  private int narrowest = Integer.MAX_VALUE;
  private long rows;
  private long narrowerThanHeader;
  private volatile int allowed = Integer.MAX_VALUE;

  void see(int cells, TableHeader header) {
    if (allowed == Integer.MAX_VALUE && cells >= header.namedWidth()) {
      headerCells = header.columns().size();
      narrowest = Math.min(narrowest, cells);
      narrowerThanHeader += cells < headerCells ? 1 : 0;
      rows++;
    }
  }

  void settle() {
    boolean rowsAgree = rows > 1 && (narrowest > headerCells || 2 * narrowerThanHeader >= rows);
    allowed = rowsAgree ? narrowest : headerCells;
  }

  int allowed() {
    return allowed;
  }
}
