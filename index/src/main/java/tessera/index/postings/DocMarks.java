package tessera.index.postings;

import java.util.Arrays;

/**
 * Some ascending docs of a segment, and a mark for each that says which lists have it. A long list
 * is probed for each doc. A short one is read through, and its members are looked up here. One
 * thread reuses it.
 */
public final class DocMarks {
  /**
   * A probe costs about as much as reading so many members. Most of the docs came from these lists,
   * and each member that is found takes a branch that cannot be predicted.
   */
  private static final int READS_PER_PROBE = 2;

  /** So few docs are not worth a table. */
  private static final int FEW = 6;

  /** Finding one doc without the table costs about as much as entering so many. */
  private static final int DOCS_PER_SEARCHED = 12;

  private static final int SLOTS = 1 << 13;

  public final int[] marks;

  /** Room for a list's members on their way here. */
  final int[] members = new int[1024];

  private int[] docs = {};
  private int count;

  /** A bit for the low 16 bits of each doc, which is what a sorted list stores. */
  private final long[] lowBits = new long[(1 << Character.SIZE) / Long.SIZE];

  // A hash table of the docs' indexes plus one, with a chain for each slot.
  private final char[] slots = new char[SLOTS];
  private final char[] chains;

  // What is in those tables, which may be of earlier docs.
  private final char[] entered;
  private int enteredCount;
  private boolean isEntered;

  /** It takes up to so many docs, which are fewer than 65,536. */
  public DocMarks(int capacity) {
    marks = new int[capacity];
    chains = new char[capacity + 1];
    entered = new char[capacity];
  }

  /** Takes at least one doc, with no mark. They must not change until the next call. */
  public void start(int[] ascending, int docCount) {
    docs = ascending;
    count = docCount;
    isEntered = false;
    clear();
  }

  public void clear() {
    Arrays.fill(marks, 0, count, 0);
  }

  public int count() {
    return count;
  }

  public int doc(int index) {
    return docs[index];
  }

  /** As {@link Postings#mark}, for a list of a segment of a size. */
  public void add(Postings list, int segmentSize, int mark) {
    int end = docs[count - 1] + 1;
    long inRange = (long) list.size() * (end - docs[0]) / segmentSize;
    if (count <= FEW || list.isDense() || inRange > (long) READS_PER_PROBE * count) {
      list.mark(docs, count, marks, mark);
    } else {
      list.markByReading(docs[0], end, this, mark);
    }
  }

  /** The same for some {@linkplain PostingList postings}, in any order. */
  public void add(int[] postings, int from, int to, int mark) {
    boolean hasTable = expect(to - from);
    for (int i = from; i < to; i++) {
      int doc = PostingList.docOf(postings[i]);
      if (!hasTable || mayHave(doc) != 0) {
        add(doc, mark | PostingList.headlineBitOf(postings[i]));
      }
    }
  }

  /** Makes the table unless so few docs are to be looked up, and says whether there is one. */
  boolean expect(int lookUps) {
    if ((long) lookUps * DOCS_PER_SEARCHED >= count) {
      enter();
    }
    return isEntered;
  }

  /** 0 if no doc here has these low 16 bits, and otherwise 1. It needs the table. */
  int mayHave(int doc) {
    return (int) (lowBits[(char) doc >>> 6] >>> doc) & 1;
  }

  /** Marks a doc, if it is here. */
  void add(int doc, int mark) {
    if (!isEntered) {
      int at = Arrays.binarySearch(docs, 0, count, doc);
      if (at >= 0) {
        marks[at] |= mark;
      }
      return;
    }
    for (int at = slots[doc & (SLOTS - 1)]; at != 0; at = chains[at]) {
      if (docs[at - 1] == doc) {
        marks[at - 1] |= mark;
        return;
      }
    }
  }

  private void enter() {
    if (isEntered) {
      return;
    }
    for (int i = 0; i < enteredCount; i++) {
      lowBits[entered[i] >>> 6] = 0;
      slots[entered[i] & (SLOTS - 1)] = 0;
    }
    for (int i = 0; i < count; i++) {
      char low = (char) docs[i];
      entered[i] = low;
      lowBits[low >>> 6] |= 1L << low;
      chains[i + 1] = slots[low & (SLOTS - 1)];
      slots[low & (SLOTS - 1)] = (char) (i + 1);
    }
    enteredCount = count;
    isEntered = true;
  }
}
