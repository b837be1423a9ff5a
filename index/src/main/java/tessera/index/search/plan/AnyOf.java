package tessera.index.search.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;

/** The docs of one segment that have any of a few keyword values, by those values' lists. */
final class AnyOf implements Clause {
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
    return lists.size() == 1
        ? lists.getFirst().keep(docs, count)
        : batch.keepRejected(this::remove, docs, count);
  }

  /** Removes the members. */
  int remove(int[] docs, int count) {
    int kept = count;
    for (int i = 0; i < lists.size() && kept > 0; i++) {
      kept = lists.get(i).remove(docs, kept);
    }
    return kept;
  }

  /** As {@link Postings#andWords}. */
  void andWords(int firstWord, long[] words, int count) {
    long[] members = batch.spareBits;
    union().readBits(firstWord, members, count);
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
        return remove(docs, count);
      }

      @Override
      public int load(int[] docs, int count, int link) {
        return AnyOf.this.load(docs, count, link);
      }
    };
  }

  private UnionPostings union() {
    if (union == null) {
      union = new UnionPostings(segmentSize, batch);
      lists.forEach(union::add);
    }
    return union;
  }
}
