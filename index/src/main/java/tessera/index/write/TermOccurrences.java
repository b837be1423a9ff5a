package tessera.index.write;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;

/**
 * Every occurrence of a term in a flush, sorted by term and then by doc. The terms are numbered in
 * a hash table, only the distinct ones are sorted, and a counting sort then places the occurrences.
 */
final class TermOccurrences {
  /** So many keys are fetched together. */
  private static final int GROUP = 128;

  private static final int DOCUMENT_GROUP = 16;

  private final TermTable table;

  /** The table's numbers in order of key. */
  private final int[] numbers;

  /** Each term's postings, repeats included, in order of key; and where each term's end. */
  private final int[] postings;

  private final int[] ends;
  private int nextTerm;

  /** The documents are in rank order. */
  TermOccurrences(Document[] documents) {
    int count = Math.toIntExact(Arrays.stream(documents).mapToLong(Document::termCount).sum());
    table = new TermTable(count);
    int[] terms = number(documents, count);
    numbers = TermSorter.sortedNumbers(table);
    ends = new int[numbers.length];
    postings = new int[count];
    place(documents, terms, startsByNumber(countsByNumber(terms)));
  }

  /** As {@link SegmentSource#nextTerm}. */
  @Nullable BytesRef nextTerm(PostingList to) {
    if (nextTerm == numbers.length) {
      return null;
    }
    if (nextTerm % GROUP == 0) {
      table.fetch(numbers, nextTerm, Math.min(nextTerm + GROUP, numbers.length));
    }
    int first = nextTerm == 0 ? 0 : ends[nextTerm - 1];
    int pending = postings[first];
    to.clear();
    for (int i = first + 1; i < ends[nextTerm]; i++) {
      if (PostingList.docOf(postings[i]) == PostingList.docOf(pending)) {
        pending |= postings[i]; // A repeat within a listing may add its headline bit.
      } else {
        to.add(pending);
        pending = postings[i];
      }
    }
    to.add(pending);
    return table.key(numbers[nextTerm++]);
  }

  /** For each occurrence, its term's number times two, plus its headline bit. */
  private int[] number(Document[] documents, int count) {
    int[] terms = new int[count];
    for (int doc = 0, first = 0; doc < documents.length; first += documents[doc++].termCount()) {
      if (doc % DOCUMENT_GROUP == 0) {
        Document.fetchTerms(documents, doc, Math.min(doc + DOCUMENT_GROUP, documents.length));
      }
      table.addAll(documents[doc], terms, first);
    }
    return terms;
  }

  private int[] countsByNumber(int[] terms) {
    int[] counts = new int[table.numberLimit()];
    for (int term : terms) {
      counts[term >>> 1]++;
    }
    return counts;
  }

  /** Turns each term's count into the place of its first posting, and fills {@link #ends}. */
  private int[] startsByNumber(int[] counts) {
    for (int i = 0, start = 0; i < numbers.length; start = ends[i++]) {
      int number = numbers[i];
      ends[i] = start + counts[number];
      counts[number] = start;
    }
    return counts;
  }

  private void place(Document[] documents, int[] terms, int[] next) {
    for (int doc = 0, i = 0; doc < documents.length; doc++) {
      for (int end = i + documents[doc].termCount(); i < end; i++) {
        postings[next[terms[i] >>> 1]++] = PostingList.posting(doc, terms[i] & 1);
      }
    }
  }
}
