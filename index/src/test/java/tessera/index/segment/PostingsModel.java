package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import tessera.index.postings.Postings;

/** What one term's postings must be, and a check of every operation against that. */
public record PostingsModel(BitSet members, BitSet headline) {
  PostingsModel() {
    this(new BitSet(), new BitSet());
  }

  void add(int doc, boolean inHeadline) {
    members.set(doc);
    if (inHeadline) {
      headline.set(doc);
    }
  }

  void check(Postings postings, int segmentSize, Random random) {
    assertThat(postings.size()).isEqualTo(members.cardinality());
    assertThat(postings.hasHeadline()).isEqualTo(!headline.isEmpty());
    checkDecode(postings, 0, segmentSize, 1 + random.nextInt(2_000));
    for (int i = 0; i < 3; i++) {
      int from = random.nextInt(segmentSize + 1);
      checkDecode(postings, from, random.nextInt(from, segmentSize + 1), 1 + random.nextInt(99));
    }
    int[] probes = probes(segmentSize, random);
    checkFilter(probes, postings::keep, members::get);
    checkFilter(probes, postings::remove, doc -> !members.get(doc));
    checkFilter(probes, postings::keepHeadline, headline::get);
    if (postings.isDense()) {
      checkWords(postings, segmentSize, random);
    }
  }

  public static void checkFilter(
      int[] batch, ToIntBiFunction<int[], Integer> filter, IntPredicate kept) {
    int[] copy = batch.clone();
    int count = filter.applyAsInt(copy, copy.length);
    assertThat(Arrays.copyOf(copy, count)).isEqualTo(Arrays.stream(batch).filter(kept).toArray());
  }

  private void checkDecode(Postings postings, int from, int to, int limit) {
    IntStream.Builder found = IntStream.builder();
    int[] batch = new int[limit];
    int count = limit;
    for (int next = from; count == limit; next = batch[limit - 1] + 1) {
      count = postings.decode(next, to, batch, limit);
      Arrays.stream(batch, 0, count).forEach(found);
    }
    int[] expected = members.stream().filter(at -> from <= at && at < to).toArray();
    assertThat(found.build().toArray()).isEqualTo(expected);
  }

  /** Members, their neighbours and their 16-bit twins, in no order. */
  private int[] probes(int segmentSize, Random random) {
    int[] all = members.stream().toArray();
    int[] shifts = {0, 0, 0, 1, -1, 1 << 16, -1 << 16, random.nextInt(segmentSize)};
    return random
        .ints(Math.min(2_000, 8L * all.length), 0, all.length)
        .map(i -> Math.floorMod(all[i] + shifts[random.nextInt(shifts.length)], segmentSize))
        .toArray();
  }

  private void checkWords(Postings postings, int segmentSize, Random random) {
    int wordCount = Math.ceilDiv(segmentSize, 64);
    int first = random.nextInt(wordCount);
    long[] given = random.longs(wordCount - first).toArray();
    long[] words = given.clone();
    postings.andWords(first, words, words.length);
    assertThat(BitSet.valueOf(words)).isEqualTo(and(members, first, given));
    words = given.clone();
    postings.andHeadlineWords(first, words, words.length);
    assertThat(BitSet.valueOf(words)).isEqualTo(and(headline, first, given));
  }

  private static BitSet and(BitSet bits, int firstWord, long[] words) {
    BitSet result = bits.get(firstWord * 64, (firstWord + words.length) * 64);
    result.and(BitSet.valueOf(words));
    return result;
  }
}
