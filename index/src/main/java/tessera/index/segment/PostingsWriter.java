package tessera.index.segment;

import java.io.IOException;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Writes the lists that are too long for the dictionary.
 *
 * <pre>
 * list     members: {@link DensePostings} or {@link SparsePostings}, as the two sizes decide;
 *          headline bits, if only some members have one; then {@link SortedPrefixWriter prefixes}
 * address  varint size * 4 + {@link ListedPostings.Headline} code, varint offset
 * </pre>
 */
final class PostingsWriter {
  private final SegmentOutput out;
  private final SortedPrefixWriter prefixes;
  private final int segmentSize;

  PostingsWriter(SegmentOutput out, SortedPrefixWriter prefixes, int segmentSize) {
    this.out = out;
    this.prefixes = prefixes;
    this.segmentSize = segmentSize;
  }

  /** Writes the list and appends its address. */
  void write(PostingList list, BytesRefBuilder address) throws IOException {
    ListedPostings.Headline headline = survey(list);
    Varints.append(address, ((long) list.size() << ListedPostings.SIZE_SHIFT) | headline.code());
    Varints.append(address, out.offset());
    boolean headlineBits = headline == ListedPostings.Headline.SOME;
    if (DensePostings.suits(list.size(), segmentSize)) {
      DensePostings.write(out, list, segmentSize, headlineBits);
    } else {
      SparsePostings.write(out, list, segmentSize, headlineBits);
    }
    prefixes.write(out, list);
  }

  /** Checks that the list ascends, and says how much of it is in headlines. */
  private ListedPostings.Headline survey(PostingList list) {
    int headlineCount = 0;
    int previous = -1;
    for (int i = 0; i < list.size(); i++) {
      int position = list.position(i);
      if (position <= previous || position >= segmentSize) {
        throw new IllegalStateException("postings are out of order");
      }
      previous = position;
      headlineCount += PostingList.headlineBitOf(list.get(i));
    }
    if (headlineCount == 0) {
      return ListedPostings.Headline.NONE;
    }
    return headlineCount == list.size()
        ? ListedPostings.Headline.ALL
        : ListedPostings.Headline.SOME;
  }
}
