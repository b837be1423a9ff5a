package tessera.index.search.relevance;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.search.collect.Window;
import tessera.index.search.request.ValuePoints;
import tessera.index.segment.ColumnValues;

/**
 * Points for the rows' keywords. It looks the rows' values up in the map, and not the map's in the
 * segments, so a long map costs no more than a short one.
 */
record ValueBoost(ValuePoints boost) implements ScorePart {
  @Override
  public void score(Window window, Scores scores) {
    ColumnValues column = new ColumnValues(boost.field());
    int[] boosts = scores.boosts();
    window.bySegment(
        (live, rows, docs, count) -> {
          for (int done = 0; done < count; ) {
            int[] left = done == 0 ? docs : Arrays.copyOfRange(docs, done, count);
            for (List<BytesRef> values : column.of(live, left, count - done)) {
              boosts[rows[done++]] += Scores.ONE * greatestOf(values);
            }
          }
        });
  }

  private int greatestOf(List<BytesRef> values) {
    int greatest = Integer.MIN_VALUE;
    for (BytesRef value : values) {
      greatest = Math.max(greatest, boost.points().getOrDefault(value, Integer.MIN_VALUE));
    }
    return greatest == Integer.MIN_VALUE ? 0 : greatest;
  }
}
