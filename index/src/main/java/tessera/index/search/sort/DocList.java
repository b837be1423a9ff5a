package tessera.index.search.sort;

import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.segment.Segment;

/**
 * The docs that a {@link SortedPrefix} is of: those of a term, or all of a segment's.
 *
 * @param address what tells it from the segment's other lists, or {@link Postings#NO_ADDRESS}
 */
record DocList(@Nullable Postings postings, int size, long address) {
  /** No list lies where a segment's header does. */
  private static final long ADDRESS_OF_ALL = 0;

  static DocList of(Postings postings, Segment segment) {
    return new DocList(postings, postings.size(), postings.addressIn(segment.bytes()));
  }

  static DocList allOf(Segment segment) {
    return new DocList(null, segment.size(), ADDRESS_OF_ALL);
  }

  /** As {@link Postings#decode}, to the segment's end. */
  int decode(int from, int[] docs, int limit) {
    if (postings != null) {
      return postings.decode(from, Integer.MAX_VALUE, docs, limit);
    }
    int count = Math.min(limit, size - from);
    for (int i = 0; i < count; i++) {
      docs[i] = from + i;
    }
    return count;
  }

  /** Keeps the members. */
  int keep(int[] docs, int count) {
    return postings == null ? count : postings.keep(docs, count);
  }
}
