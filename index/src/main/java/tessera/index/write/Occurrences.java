package tessera.index.write;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;

/**
 * Every occurrence of a term in a flush, sorted by term and then by doc. The terms are numbered in
 * a hash table, only the distinct ones are sorted, and a counting sort then places the occurrences.
 */
final class Occurrences {
  /** So many keys are fetched together. */
  private static final int GROUP = 128;

  private static final int DOCUMENT_GROUP = 16;

  private final TermTable table;

  /** The table's records in order of key. */
  private final int[] records;

  /** Each term's postings, repeats included, in order of key; and where each term's end. */
  private final int[] postings;

  private final int[] ends;
  private int nextTerm;

  /** The documents are in rank order. */
  Occurrences(Document[] documents) {
    int count = 0;
    for (Document document : documents) {
      count = Math.addExact(count, document.termCount());
    }
    table = new TermTable(count);
    // For each occurrence, its term's number times two, plus its headline bit.
    int[] terms = new int[count];
    for (int doc = 0, first = 0; doc < documents.length; first += documents[doc++].termCount()) {
      if (doc % DOCUMENT_GROUP == 0) {
        Document.fetch(documents, doc, Math.min(doc + DOCUMENT_GROUP, documents.length));
      }
      number(documents[doc], terms, first);
    }
    records = TermSorter.sortedRecords(table);
    ends = new int[records.length];
    int[] next = startsByNumber(countsByNumber(terms));
    postings = new int[count];
    for (int doc = 0, first = 0; doc < documents.length; first += documents[doc++].termCount()) {
      place(doc, terms, first, first + documents[doc].termCount(), next);
    }
  }

  /** As {@link SegmentSource#nextTerm}. */
  @Nullable BytesRef nextTerm(PostingList to) {
    if (nextTerm == records.length) {
      return null;
    }
    if (nextTerm % GROUP == 0) {
      table.fetchRecords(records, nextTerm, Math.min(nextTerm + GROUP, records.length));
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
    return table.key(records[nextTerm++]);
  }

  private void number(Document document, int[] terms, int first) {
    byte[] text = document.terms();
    int end = first + document.termCount();
    for (int i = first, at = 0; i < end; i++) {
      int length = Document.keyLength(text, at);
      terms[i] = TermTable.hash(text, at + Document.TERM_HEADER_BYTES, length);
      at += Document.TERM_HEADER_BYTES + length;
    }
    table.fetchSlots(terms, first, end);
    for (int i = first, at = 0; i < end; i++) {
      int length = Document.keyLength(text, at);
      int number = table.numberOf(terms[i], text, at + Document.TERM_HEADER_BYTES, length);
      terms[i] = (number << 1) | Document.headlineBit(text, at);
      at += Document.TERM_HEADER_BYTES + length;
    }
  }

  private int[] countsByNumber(int[] terms) {
    int[] counts = new int[table.size()];
    for (int term : terms) {
      counts[term >>> 1]++;
    }
    return counts;
  }

  /** Turns each term's count into the place of its first posting, and fills {@link #ends}. */
  private int[] startsByNumber(int[] counts) {
    for (int i = 0, start = 0; i < records.length; start = ends[i++]) {
      int number = table.numberAt(records[i]);
      ends[i] = start + counts[number];
      counts[number] = start;
    }
    return counts;
  }

  private void place(int doc, int[] terms, int from, int to, int[] next) {
    for (int i = from; i < to; i++) {
      postings[next[terms[i] >>> 1]++] = PostingList.posting(doc, terms[i] & 1);
    }
  }
}
