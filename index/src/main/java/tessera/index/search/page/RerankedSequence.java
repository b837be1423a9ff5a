package tessera.index.search.page;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Score;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/**
 * A window of the first hits of {@code best_match}, with any further candidates, in order of score,
 * and then the rest as they were. Every page works out the same window, whatever its size and
 * place, so each match is on exactly one side of the window's edge.
 */
final class RerankedSequence<H extends Ranked> implements HitSequence<H> {
  private final HitSource<H> source;
  private final Relevance relevance;

  /** Null unless the window goes by groups. */
  private final @Nullable HeapBudget ofGroups;

  private @Nullable GroupWindow<H> groups;
  private @Nullable ScoreOrder<H> window;

  /** The leaders and the candidates that lie beyond the first hits. */
  private List<SortedHit<H>> raised = List.of();

  /** Gives the place from which the source goes on, or null. Few pages need to know. */
  private Supplier<@Nullable SearchAfter> findRest = () -> null;

  private @Nullable SearchAfter rest;

  /** Null until the rest has been found. */
  private @Nullable Set<BytesRef> raisedIds;

  RerankedSequence(HitSource<H> source, Relevance relevance, @Nullable HeapBudget ofGroups) {
    this.source = source;
    this.relevance = relevance;
    this.ofGroups = ofGroups;
  }

  @Override
  public List<SortedHit<H>> first(int count, SkippedValues skipped, @Nullable SearchAfter after) {
    window = window == null ? new ScoreOrder<>(rows(), relevance) : window;
    List<SortedHit<H>> page =
        new ArrayList<>(SortedHit.upTo(count, SortedHit.after(after, window)));
    if (page.size() < count) {
      addRest(page, count, skipped, SearchAfter.among(SortKey.LAST, after));
    }
    return page;
  }

  /** Null if a score is not what placed the hit. */
  @Nullable Score scoreOf(H hit) {
    return window == null ? null : window.scoreOf(hit);
  }

  private void addRest(
      List<SortedHit<H>> page, int count, SkippedValues skipped, @Nullable SearchAfter resumed) {
    if (raisedIds == null) {
      rest = findRest.get();
      raisedIds = new HashSet<>();
      for (int i = 0; rest != null && i < raised.size(); i++) {
        raisedIds.add(raised.get(i).hit().id());
      }
    }
    if (rest == null) {
      return;
    }
    SearchAfter from = resumed != null && resumed.compareTo(rest) > 0 ? resumed : rest;
    for (SortedHit<H> entry : source.first(count - page.size() + raised.size(), skipped, from)) {
      if (page.size() < count && (raised.isEmpty() || !raisedIds.contains(entry.hit().id()))) {
        page.add(entry.under(SortKey.LAST));
      }
    }
  }

  private WindowRows<H> rows() {
    int size = relevance.window(source.fellBack());
    if (ofGroups != null) {
      groups = groups == null ? new GroupWindow<>(source, size, ofGroups) : groups;
      return rowsOf(groups, size);
    }
    WindowRows<H> rows = source.window(size);
    if (rows.size() == size) {
      findRest = () -> lastOfFirst(rows, size);
      if (!relevance.candidates.isEmpty()) {
        raise(List.of(), lastOfFirst(rows, size), rows);
      }
    }
    return rows;
  }

  private WindowRows<H> rowsOf(GroupWindow<H> found, int size) {
    List<SortedHit<H>> first = found.first();
    WindowRows<H> rows = source.windowOf(first);
    if (rows.size() == size) {
      SearchAfter edge = first.getLast().place();
      findRest = () -> found.rest(edge);
      raise(found.leadersAfter(edge), edge, rows);
    }
    return rows;
  }

  private void raise(List<SortedHit<H>> leaders, SearchAfter edge, WindowRows<H> into) {
    raised = leaders;
    if (!relevance.candidates.isEmpty()) {
      NavigableMap<SearchAfter, SortedHit<H>> byPlace = new TreeMap<>();
      leaders.forEach(entry -> byPlace.put(entry.place(), entry));
      for (int list = 0; list < relevance.candidates.size(); list++) {
        if (relevance.candidates.get(list).positions().isEmpty()) {
          source.candidates(list).forEach(entry -> byPlace.put(entry.place(), entry));
        }
      }
      raised = List.copyOf(byPlace.tailMap(edge, false).values());
    }
    raised.forEach(into::add);
  }

  private static SearchAfter lastOfFirst(WindowRows<?> rows, int count) {
    int last = count - 1;
    for (int row = last - 1; row >= 0; row--) {
      last = rows.compare(row, last) > 0 ? row : last;
    }
    return rows.get(last).place();
  }
}
