package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;

/** The docs of one segment that have any of a few keyword values, by those values' lists. */
final class AnyOf implements Clause {
  /** Finding a member among the docs costs as much as so many probes of a list. */
  private static final int PROBES_PER_MEMBER = 6;

  private final List<Postings> lists;
  private final int segmentSize;
  private final DocBatch batch;
  private final int size;
  private @Nullable UnionPostings union;

  AnyOf(List<Postings> lists, int segmentSize, DocBatch batch) {
    this.lists = lists;
    this.segmentSize = segmentSize;
    this.batch = batch;
    long sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).size();
    }
    size = (int) Math.min(segmentSize, sum);
  }

  List<Postings> lists() {
    return lists;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int read(int from, int to, int want, DocBatch into) {
    return union().read(from, to, want, into);
  }

  @Override
  public int keep(int[] docs, int count) {
    return lists.size() == 1 ? lists.getFirst().keep(docs, count) : filter(docs, count, 0);
  }

  /** As {@link Postings#andWords}. */
  void andWords(int firstWord, long[] words, int count) {
    long[] members = batch.spareBits;
    Arrays.fill(members, 0, count, 0);
    union().cover(firstWord, count, members, false);
    for (int i = 0; i < count; i++) {
      words[i] &= members[i];
    }
  }

  @Override
  public int load(int[] docs, int count, int link) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).load(docs, count, link, false);
    }
    return sum;
  }

  @Override
  public int loadStart(int from, int link) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).loadFrom(from, link);
    }
    return sum;
  }

  /** The test for having none of the values. */
  DocFilter negated() {
    return new DocFilter() {
      @Override
      public int keep(int[] docs, int count) {
        return filter(docs, count, 1);
      }

      @Override
      public int load(int[] docs, int count, int link) {
        return AnyOf.this.load(docs, count, link);
      }
    };
  }

  /** Keeps the members if {@code invert} is 0, and the others if it is 1. */
  private int filter(int[] docs, int count, int invert) {
    if (count == 0) {
      return 0;
    }
    long[] marks = batch.spareBits;
    Arrays.fill(marks, 0, Math.ceilDiv(count, Long.SIZE), 0);
    boolean mayRead = count > PROBES_PER_MEMBER && ascend(docs, count);
    long span = docs[count - 1] + 1L - docs[0];
    boolean any = false;
    for (int i = 0; i < lists.size(); i++) {
      Postings list = lists.get(i);
      boolean isSparse = PROBES_PER_MEMBER * (1 + span * list.size() / segmentSize) < count;
      any |=
          (mayRead && isSparse)
              ? markByReading(list, docs, count, marks)
              : markByProbing(list, docs, count, marks);
    }
    if (!any) {
      return invert * count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      docs[kept] = docs[i];
      kept += ((int) (marks[i >>> 6] >>> i) & 1) ^ invert;
    }
    return kept;
  }

  /** Sets the bit of each member's index, and returns whether there is any. */
  private boolean markByProbing(Postings list, int[] docs, int count, long[] marks) {
    int[] members = batch.spare;
    System.arraycopy(docs, 0, members, 0, count);
    int memberCount = list.keep(members, count);
    for (int i = 0, next = 0; next < memberCount; i++) {
      long isMember = docs[i] == members[next] ? 1 : 0;
      marks[i >>> 6] |= isMember << i;
      next += (int) isMember;
    }
    return memberCount > 0;
  }

  /** The same, for docs that ascend and far outnumber the list's members between them. */
  private boolean markByReading(Postings list, int[] docs, int count, long[] marks) {
    int[] members = batch.spare;
    int memberCount = list.decode(docs[0], docs[count - 1] + 1, members, count);
    if (memberCount == count) {
      return markByProbing(list, docs, count, marks); // They are bunched here, and may be more.
    }
    long any = 0;
    for (int i = 0; i < memberCount; i++) {
      int at = DocBatch.lowerBound(docs, 0, count, members[i]);
      long isDoc = docs[at] == members[i] ? 1 : 0;
      marks[at >>> 6] |= isDoc << at;
      any |= isDoc;
    }
    return any != 0;
  }

  private static boolean ascend(int[] docs, int count) {
    int falls = 0;
    for (int i = 1; i < count; i++) {
      falls |= docs[i] - docs[i - 1] - 1;
    }
    return falls >= 0;
  }

  private UnionPostings union() {
    if (union == null) {
      union = new UnionPostings(segmentSize, batch);
      lists.forEach(union::add);
    }
    return union;
  }
}
