package tessera.index.search.plan;

import java.util.Arrays;
import java.util.function.IntPredicate;
import tessera.index.postings.Postings;

/** Docs of one segment that can be listed as well as tested. The smallest leads a plan. */
public interface Clause extends DocFilter {
  /** No fewer than the members. */
  int size();

  /**
   * Fills the batch with about {@code want} members of the non-empty range [from, to), ascending
   * and with none passed over. It may find none.
   *
   * @param want from 1 to the batch's capacity
   * @return the first doc not yet examined, which is past {@code from}
   */
  int read(int from, int to, int want, DocBatch batch);

  /** As {@link #load}, for the start of a {@link #read}. */
  default int loadStart(int from, int link) {
    return 0;
  }

  /** The docs of one word or keyword. */
  record Listed(Postings postings) implements Clause {
    @Override
    public int size() {
      return postings.size();
    }

    @Override
    public int read(int from, int to, int want, DocBatch batch) {
      batch.count = postings.decode(from, to, batch.docs, want);
      return batch.count < want ? to : batch.docs[want - 1] + 1;
    }

    @Override
    public int keep(int[] docs, int count) {
      return postings.keep(docs, count);
    }

    @Override
    public int load(int[] docs, int count, int link) {
      return postings.load(docs, count, link, false);
    }

    @Override
    public int loadStart(int from, int link) {
      return postings.loadFrom(from, link);
    }
  }

  /** The docs that have one word in a headline field. */
  record InHeadline(Postings postings) implements Clause {
    @Override
    public int size() {
      return postings.size();
    }

    @Override
    public int read(int from, int to, int want, DocBatch batch) {
      batch.count = postings.decodeHeadline(from, to, batch.docs, want);
      return batch.count < want ? to : batch.docs[want - 1] + 1;
    }

    @Override
    public int keep(int[] docs, int count) {
      return postings.keepHeadline(docs, count);
    }

    @Override
    public int load(int[] docs, int count, int link) {
      return postings.load(docs, count, link, true);
    }
  }

  /** Given docs, ascending. */
  record Chosen(int[] members) implements Clause, IntPredicate {
    @Override
    public int size() {
      return members.length;
    }

    @Override
    public int read(int from, int to, int want, DocBatch batch) {
      return batch.copy(members, members.length, from, to, want);
    }

    @Override
    public int keep(int[] docs, int count) {
      return DocFilter.where(this).keep(docs, count);
    }

    @Override
    public boolean test(int doc) {
      return Arrays.binarySearch(members, doc) >= 0;
    }
  }
}
