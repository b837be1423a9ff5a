package tessera.index.search;

import java.util.Arrays;
import java.util.function.IntPredicate;
import tessera.index.segment.Postings;

/** Positions of one segment that can be listed as well as tested. The smallest leads a plan. */
interface Clause extends Sieve {
  /** No fewer than the members. */
  int size();

  /**
   * Fills the batch with about {@code want} members of the non-empty range [from, to), ascending
   * and with none passed over. It may find none.
   *
   * @param want from 1 to the batch's capacity
   * @return the first position not yet examined, which is past {@code from}
   */
  int read(int from, int to, int want, Batch batch);

  record Everything(int size) implements Clause {
    @Override
    public int read(int from, int to, int want, Batch batch) {
      int count = Math.min(want, to - from);
      for (int i = 0; i < count; i++) {
        batch.positions[i] = from + i;
      }
      batch.count = count;
      return from + count;
    }

    @Override
    public int keep(int[] positions, int count) {
      return count;
    }
  }

  /** The positions of one word or keyword. */
  record Listed(Postings postings) implements Clause {
    @Override
    public int size() {
      return postings.size();
    }

    @Override
    public int read(int from, int to, int want, Batch batch) {
      batch.count = postings.decode(from, to, batch.positions, want);
      return batch.count < want ? to : batch.positions[want - 1] + 1;
    }

    @Override
    public int keep(int[] positions, int count) {
      return postings.keep(positions, count);
    }
  }

  /** Given positions, ascending. */
  record Chosen(int[] members) implements Clause, IntPredicate {
    @Override
    public int size() {
      return members.length;
    }

    @Override
    public int read(int from, int to, int want, Batch batch) {
      return batch.copy(members, members.length, from, to, want);
    }

    @Override
    public int keep(int[] positions, int count) {
      return Sieve.where(this).keep(positions, count);
    }

    @Override
    public boolean test(int position) {
      return Arrays.binarySearch(members, position) >= 0;
    }
  }
}
