package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Window;
import tessera.index.search.page.IndexHits;
import tessera.index.search.page.Leaders;
import tessera.index.search.page.SortedHit;
import tessera.index.search.relevance.Scores;
import tessera.index.search.request.Candidates;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.SortKey;

/**
 * A hit among a partition's first for one list of {@link Candidates}. It is scored, unless the list
 * has positions.
 *
 * @param list that list's index
 * @param place in that list's order
 */
record RemoteCandidate(int list, SearchAfter place, RemoteHit hit) {
  /** Writes those of every list. Any of them may be among the first of all partitions. */
  static void writeAll(IndexHits source, SearchRequest request, MessageWriter out) {
    for (Candidates list : listsOf(request)) {
      List<SortedHit<Hit>> first = source.firstOf(list);
      List<SortedHit<Hit>> hits = source.withOwnKeys(list, first);
      Scores scores =
          list.positions().isEmpty()
              ? source.scores(Window.of(hits.stream().map(SortedHit::hit).toList()))
              : null;
      out.count(hits.size());
      for (int i = 0; i < hits.size(); i++) {
        RemoteHit.write(hits, i, scores == null ? null : scores.row(i), source, request, out);
        first.get(i).keys().forEach(key -> out.signed(key.value()).flag(key.lowerTier()));
      }
    }
  }

  static List<RemoteCandidate> readAll(MessageReader in, SearchRequest request, int partition) {
    List<Candidates> lists = listsOf(request);
    List<RemoteCandidate> all = new ArrayList<>();
    for (int list = 0; list < lists.size(); list++) {
      for (int left = in.length(); left > 0; left--) {
        RemoteHit hit =
            RemoteHit.read(in, request, lists.get(list).positions().isEmpty(), partition);
        List<SortKey> keys = new ArrayList<>();
        lists.get(list).sort().forEach(_ -> keys.add(new SortKey(in.signed(), in.flag())));
        all.add(new RemoteCandidate(list, new SearchAfter(0, keys, hit.rank(), hit.id()), hit));
      }
    }
    return all;
  }

  /** The first of one list, given those of all lists and partitions. */
  static List<SortedHit<RemoteHit>> merge(
      Stream<RemoteCandidate> all, int list, SearchRequest request) {
    boolean goesByGroups = listsOf(request).get(list).goesByGroups(request);
    Leaders leaders = new Leaders();
    return all.filter(each -> each.list == list)
        .sorted(Comparator.comparing(RemoteCandidate::place))
        .filter(each -> !goesByGroups || leaders.admit(each.hit.values(request)))
        .limit(listsOf(request).get(list).offeredIn(request))
        .map(each -> new SortedHit<>(each.hit.place().keys(), each.hit))
        .toList();
  }

  private static List<Candidates> listsOf(SearchRequest request) {
    boolean readsHits = request.limit > 0 || request.countHitsUpTo.isPresent();
    return readsHits && request.relevance.isPresent()
        ? request.relevance.get().candidates
        : List.of();
  }
}
