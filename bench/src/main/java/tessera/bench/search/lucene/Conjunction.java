package tessera.bench.search.lucene;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** The postings of a search's terms in one segment, rarest first, read forwards. All are reused. */
final class Conjunction {
  static final int WINDOW = 4096;

  private static final int MAX_WORDS = 5;

  /** With a lead in one listing of so many, windows of bits beat advancing each list. */
  private static final int DENSE_RATIO = 128;

  private final int maxDoc;
  private final TermsEnum[] dictionaries = new TermsEnum[MAX_WORDS + Builder.FACETS.size()];
  private final PostingsEnum[] reused = new PostingsEnum[dictionaries.length];
  private final PostingsEnum[] lists = new PostingsEnum[dictionaries.length];
  private final FixedBitSet window = new FixedBitSet(WINDOW);
  private final FixedBitSet other = new FixedBitSet(WINDOW);
  private final int[] chunk = new int[512];
  private int count;
  private boolean opened;
  private boolean empty;

  Conjunction(LeafReader reader, String wordField) throws IOException {
    maxDoc = reader.maxDoc();
    for (int i = 0; i < dictionaries.length; i++) {
      String field = i < MAX_WORDS ? wordField : Builder.FACETS.get(i - MAX_WORDS);
      dictionaries[i] = reader.terms(field).iterator();
    }
  }

  void reset() {
    opened = false;
  }

  /** Looks the terms up, once after each reset. Returns false if one is missing. */
  boolean open(List<BytesRef> words, List<Term> keywords) throws IOException {
    if (!opened) {
      opened = true;
      empty = false;
      count = 0;
      for (int i = 0; i < words.size() && !empty; i++) {
        empty = !add(i, words.get(i));
      }
      for (int i = 0; i < keywords.size() && !empty; i++) {
        Term term = keywords.get(i);
        empty = !add(MAX_WORDS + Builder.FACETS.indexOf(term.field()), term.bytes());
      }
    }
    return !empty;
  }

  int cost() {
    return (int) lists[0].cost();
  }

  /** The first candidate at or after a document, or the segment's end. */
  int seek(int from) throws IOException {
    return Math.min(maxDoc, lists[0].docID() < from ? lists[0].advance(from) : lists[0].docID());
  }

  /** Reads on from {@link #seek}, a window or a chunk, and returns how many all lists hold. */
  int read(int to, int[] docs) throws IOException {
    PostingsEnum lead = lists[0];
    if (count == 1 || lead.cost() * DENSE_RATIO < maxDoc) {
      int decoded = lead.intoArray(to, chunk);
      System.arraycopy(chunk, 0, docs, 0, decoded);
      return keep(1, docs, decoded);
    }
    int base = lead.docID();
    int end = Math.min(to, base + WINDOW);
    window.clear();
    lead.intoBitSet(end, window, base);
    int next = 1;
    for (; next < count && (next == 1 || window.cardinality() >= WINDOW / DENSE_RATIO); next++) {
      if (lists[next].docID() < base) {
        lists[next].advance(base);
      }
      other.clear();
      lists[next].intoBitSet(end, other, base);
      window.and(other);
    }
    return keep(next, docs, window.intoArray(0, WINDOW, base, docs));
  }

  /** Keeps the documents that are in every list from the given one on. */
  int keep(int firstList, int[] docs, int docCount) throws IOException {
    int left = docCount;
    for (int list = firstList; list < count && left > 0; list++) {
      PostingsEnum postings = lists[list];
      int at = postings.docID();
      int kept = 0;
      for (int i = 0; i < left; i++) {
        int doc = docs[i];
        if (at < doc) {
          at = postings.advance(doc);
        }
        docs[kept] = doc;
        kept += at == doc ? 1 : 0;
      }
      left = kept;
    }
    return left;
  }

  private boolean add(int slot, BytesRef term) throws IOException {
    if (!dictionaries[slot].seekExact(term)) {
      return false;
    }
    PostingsEnum postings = dictionaries[slot].postings(reused[slot], PostingsEnum.NONE);
    reused[slot] = postings;
    int i = count++;
    for (; i > 0 && lists[i - 1].cost() > postings.cost(); i--) {
      lists[i] = lists[i - 1];
    }
    lists[i] = postings;
    return true;
  }
}
