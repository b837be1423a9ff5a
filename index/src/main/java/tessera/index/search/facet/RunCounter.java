package tessera.index.search.facet;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.io.PrefetchBatch;
import tessera.index.schema.Field;
import tessera.index.search.request.Facet;
import tessera.index.segment.Segment;

/**
 * Counts the values of {@link DocRuns}: from {@link FacetRows} as far as there are any, and for the
 * other docs from the columns. One thread reuses it.
 */
final class RunCounter {
  private final ValueCounts counts;
  private final IdReader reader;
  private final IntsRefBuilder ids = new IntsRefBuilder();
  private final IntsRefBuilder sets = new IntsRefBuilder();

  /** The docs whose values of one field are in no row. */
  private final DocRuns rest = new DocRuns();

  // For each run: its segment's rows, and the index of its first doc that has none.
  private @Nullable FacetRows[] rows = {};
  private int[] rowEnds = {};

  RunCounter(ValueCounts counts, IdReader reader) {
    this.counts = counts;
    this.reader = reader;
  }

  /** Takes, for each facet, the ids that it has met. */
  void count(
      DocRuns runs,
      List<Facet> facets,
      List<IntsRefBuilder> met,
      ValueTable table,
      SearchContext context) {
    if (facets.stream().noneMatch(facet -> facet.ranges().isEmpty())) {
      return;
    }
    try {
      findRows(runs, facets, table);
      for (int i = 0; i < facets.size(); i++) {
        if (facets.get(i).ranges().isEmpty()) {
          context.check();
          count(runs, facets.get(i).field(), met.get(i), table);
        }
      }
      writeMoreRows(runs, table);
    } finally {
      // They would keep retired segments alive.
      Arrays.fill(rows, null);
      rest.clear();
    }
  }

  private void findRows(DocRuns runs, List<Facet> facets, ValueTable table) {
    rows = rows.length < runs.count() ? new FacetRows[2 * runs.count()] : rows;
    rowEnds = ArrayUtil.growNoCopy(rowEnds, runs.count());
    for (int run = 0; run < runs.count(); run++) {
      int docCount = runs.end(run) - runs.start(run);
      FacetRows own =
          table.isShared() ? RowDemand.rowsOf(runs.segment(run), facets, docCount) : null;
      rows[run] = own;
      rowEnds[run] = own == null ? runs.start(run) : runs.indexOf(run, own.end(table));
    }
    int sum = 0;
    for (int run = 0; run < runs.count(); run++) {
      FacetRows own = rows[run];
      sum += own == null ? 0 : own.load(runs.docs, runs.start(run), rowEnds[run]);
    }
    PrefetchBatch.keep(sum);
  }

  private void count(DocRuns runs, Field field, IntsRefBuilder met, ValueTable table) {
    ids.clear();
    sets.clear();
    rest.clear();
    for (int run = 0; run < runs.count(); run++) {
      int unread = readRows(runs, run, field, table);
      rest.add(runs.segment(run), runs.docs, unread, runs.end(run));
    }
    counts.add(ids, table, met);
    if (sets.length() > 0) {
      counts.addSets(sets, table.setsOf(field).members(), table, met);
    }
    if (rest.count() > 0) {
      reader.read(field, rest, table);
      counts.add(reader.ids, table, met);
    }
  }

  /** Returns the index of the first doc that it has not seen to. */
  private int readRows(DocRuns runs, int run, Field field, ValueTable table) {
    FacetRows own = rows[run];
    int start = runs.start(run);
    int cell = own == null ? -1 : own.cellOf(field);
    if (own == null || cell < 0) {
      return start;
    }
    int idCount = ids.length();
    int setCount = sets.length();
    int restCount = rest.count();
    if (!own.read(runs.docs, start, rowEnds[run], cell, ids, sets)) {
      int[] docs = runs.docs;
      rest.addWhere(runs.segment(run), docs, start, rowEnds[run], doc -> own.leavesOut(doc, cell));
    }
    if (own.wasFor(table)) {
      return rowEnds[run];
    }
    ids.setLength(idCount);
    sets.setLength(setCount);
    rest.truncate(restCount);
    return start;
  }

  /** One step for each batch, in the segment where the most docs had no row. */
  private void writeMoreRows(DocRuns runs, ValueTable table) {
    int neediest = 0;
    int most = 0;
    for (int run = 0; run < runs.count(); run++) {
      if (rows[run] != null && runs.end(run) - rowEnds[run] > most) {
        neediest = run;
        most = runs.end(run) - rowEnds[run];
      }
    }
    FacetRows own = most == 0 ? null : rows[neediest];
    if (own != null) {
      Segment segment = runs.segment(neediest);
      for (int steps = segment.cache().searchWeight(); steps > 0; steps--) {
        own.advance(segment, table, reader);
      }
    }
  }
}
