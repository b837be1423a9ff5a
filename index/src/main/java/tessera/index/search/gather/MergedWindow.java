package tessera.index.search.gather;

import java.util.List;
import java.util.Objects;
import tessera.index.search.page.SortedHit;
import tessera.index.search.page.WindowRows;
import tessera.index.search.relevance.Scores;
import tessera.index.search.request.Relevance;

/** A window of hits that their partitions have scored. Its rows are in order. */
record MergedWindow(List<SortedHit<RemoteHit>> hits, Relevance relevance)
    implements WindowRows<RemoteHit> {
  @Override
  public int size() {
    return hits.size();
  }

  @Override
  public SortedHit<RemoteHit> get(int row) {
    return hits.get(row);
  }

  @Override
  public int compare(int row, int other) {
    return Integer.compare(row, other);
  }

  @Override
  public void add(SortedHit<RemoteHit> later) {
    hits.add(later);
  }

  @Override
  public Scores score() {
    return Scores.of(
        hits.stream().map(entry -> Objects.requireNonNull(entry.hit().score())).toList(),
        hits.stream().mapToLong(entry -> entry.hit().rank()).toArray(),
        relevance);
  }
}
