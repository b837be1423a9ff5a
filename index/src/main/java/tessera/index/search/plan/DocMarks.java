package tessera.index.search.plan;

import java.util.Arrays;
import org.apache.lucene.util.IntsRef;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;

/**
 * Some bits for each of a batch's ascending docs, which say what lists it is in: see {@link
 * Postings#mark}. So each list is visited once, for its members and its headline bits alike.
 */
public final class DocMarks {
  /** By a doc's index in the batch. */
  public final int[] bits = new int[DocBatch.CAPACITY];

  final DocBatch batch;
  private final DocBloomFilter candidates = new DocBloomFilter();
  private boolean hasCandidates;

  DocMarks(DocBatch batch) {
    this.batch = batch;
  }

  /** Call it whenever the batch has gained docs. */
  public void start() {
    hasCandidates = false;
  }

  public void clear() {
    Arrays.fill(bits, 0, batch.count, 0);
  }

  /** Keeps, of any docs, those of the batch and a few others. */
  int keepLikely(int[] docs, int count) {
    return count == 0 ? 0 : candidates().keepLikely(docs, count);
  }

  /** Marks those of any docs that are in the batch. */
  void add(int[] docs, int count, int mark) {
    for (int i = 0; i < count; i++) {
      add(docs[i], mark);
    }
  }

  /** The same for {@linkplain PostingList postings}. */
  void addPostings(IntsRef postings, int mark) {
    DocBloomFilter filter = candidates();
    for (int i = postings.offset; i < postings.offset + postings.length; i++) {
      int posting = postings.ints[i];
      if (filter.mayHave(PostingList.docOf(posting))) {
        add(PostingList.docOf(posting), mark | PostingList.headlineBitOf(posting));
      }
    }
  }

  private void add(int doc, int mark) {
    int at = DocBatch.lowerBound(batch.docs, 0, batch.count, doc);
    if (at < batch.count && batch.docs[at] == doc) {
      bits[at] |= mark;
    }
  }

  private DocBloomFilter candidates() {
    if (!hasCandidates) {
      candidates.reset(batch.docs, batch.count);
      hasCandidates = true;
    }
    return candidates;
  }
}
