package tessera.index.search.page;

import java.util.List;
import java.util.SortedMap;
import org.apache.lucene.util.BytesRef;
import tessera.index.search.collect.Ranked;

/**
 * The matches in the order of a request's {@code sort}, with all that a {@link Pager} needs to know
 * of them. They are those of one index, or those that its partitions have sent.
 */
public interface HitSource<H extends Ranked> extends HitSequence<H> {
  /** The pinned listings that pass the filters, by their places in the request. */
  SortedMap<Integer, H> pinned();

  /**
   * The matches of all the {@code candidates} of relevance, in any order and perhaps with repeats.
   */
  List<SortedHit<H>> candidates();

  /** Whether some match lacks a word. */
  boolean fellBack();

  /** Its first so many hits, under a {@code sort} of {@code best_match}. */
  WindowRows<H> window(int size);

  /** The {@code distinct} values of the hit at an index. It is quickest when asked for in turn. */
  List<BytesRef> valuesOf(List<SortedHit<H>> hits, int index);

  /** More hits than this, with their values, would take much memory. */
  default int mostAtOnce() {
    return Integer.MAX_VALUE;
  }
}
