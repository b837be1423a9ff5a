package tessera.index.write;

import java.io.IOException;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;
import tessera.index.postings.DensePostings;
import tessera.index.postings.ListedPostings;
import tessera.index.postings.PostingList;
import tessera.index.postings.SparsePostings;

/**
 * Writes the lists that are too long for the dictionary.
 *
 * <pre>
 * list     members: {@link DensePostings} or {@link SparsePostings}, as the two sizes decide;
 *          headline bits, if only some members have one
 * address  varint size * 4 + {@link ListedPostings.Headline} code, varint offset
 * </pre>
 */
final class PostingsWriter {
  private final SegmentOutput out;

  private final int segmentSize;

  PostingsWriter(SegmentOutput out, int segmentSize) {
    this.out = out;

    this.segmentSize = segmentSize;
  }

  /** Writes the list and appends its address. */
  void write(PostingList list, boolean ofKeyword, BytesRefBuilder address) throws IOException {
    ListedPostings.Headline headline = survey(list);
    writeMembers(list, ofKeyword ? ListedPostings.Headline.KEYWORD : headline, address);
  }

  private void writeMembers(
      PostingList list, ListedPostings.Headline headline, BytesRefBuilder address)
      throws IOException {
    appendAddress(list.size(), headline, address);
    boolean headlineBits = headline == ListedPostings.Headline.SOME;
    if (DensePostings.suits(list.size(), segmentSize)) {
      DensePostings.write(out, list, segmentSize, headlineBits);
    } else {
      SparsePostings.write(out, list, segmentSize, headlineBits);
    }
  }

  /** As {@link #write}, for a dense list that is given 64 docs at a time. */
  void writeBitmaps(
      int size, IntToLongFunction members, IntToLongFunction headline, BytesRefBuilder address)
      throws IOException {
    appendAddress(size, ListedPostings.Headline.SOME, address);
    for (IntToLongFunction bitmap : List.of(members, headline)) {
      for (int word = 0; word < Math.ceilDiv(segmentSize, Long.SIZE); word++) {
        out.writeLowBytes(bitmap.applyAsLong(word), Long.BYTES);
      }
    }
  }

  int segmentSize() {
    return segmentSize;
  }

  private void appendAddress(int size, ListedPostings.Headline headline, BytesRefBuilder address) {
    Varints.append(address, ((long) size << ListedPostings.SIZE_SHIFT) | headline.code());
    Varints.append(address, out.offset());
  }

  /** Checks that the list ascends, and says how much of it is in headlines. */
  private ListedPostings.Headline survey(PostingList list) {
    int headlineCount = 0;
    int previous = -1;
    for (int i = 0; i < list.size(); i++) {
      int doc = list.doc(i);
      if (doc <= previous || doc >= segmentSize) {
        throw new IllegalStateException("postings are out of order");
      }
      previous = doc;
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
