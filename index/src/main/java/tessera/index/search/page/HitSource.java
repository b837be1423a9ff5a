package tessera.index.search.page;

import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.SearchAfter;

/**
 * The matches in the order of a request's {@code sort}, with all that a {@link Pager} needs to know
 * of them. They are those of one index, or those that its partitions have sent.
 */
public interface HitSource<H extends Ranked> extends HitSequence<H> {
  /** The pinned listings that pass the filters, by their places in the request. */
  SortedMap<Integer, H> pinned();

  /** The matches of one list of relevance's {@code candidates}, in that list's order. */
  List<SortedHit<H>> candidates(int list);

  /** Whether some match lacks a word. */
  boolean fellBack();

  /** Its first so many hits, under a {@code sort} of {@code best_match}. */
  WindowRows<H> window(int size);

  /** The same, of some hits that it has given, in their order. */
  WindowRows<H> windowOf(List<SortedHit<H>> hits);

  /**
   * For each of some {@code distinct} values, the first hits that have it, as many as {@code
   * members} says.
   */
  List<List<H>> membersOf(List<BytesRef> groups);

  /** If it throws, the next call must ask the same. */
  List<SortedHit<H>> lookAhead(Lookahead question);

  /** Lets the next calls go on from an earlier place, and skip other values. */
  void rewind(SearchAfter place);

  /**
   * How many hits {@code distinct} leaves, or any number from enough on, if it need not list them.
   */
  default OptionalLong countGroups(int enough, HeapBudget budget) {
    return OptionalLong.empty();
  }

  /** The {@code distinct} values of the hit at an index. It is quickest when asked for in turn. */
  List<BytesRef> valuesOf(List<SortedHit<H>> hits, int index);

  /** The same for its least value of the {@code spread} field, if it has any. */
  @Nullable BytesRef spreadValueOf(List<SortedHit<H>> hits, int index);

  /** More hits than this, with their values, would take much memory. */
  default int mostAtOnce() {
    return Integer.MAX_VALUE;
  }
}
