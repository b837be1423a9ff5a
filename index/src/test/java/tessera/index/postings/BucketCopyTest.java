package tessera.index.postings;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("vectors")
class BucketCopyTest {
  private static final int SHIFT = 8;
  private static final int BUCKETS = 3_000;
  private static final long MEMBERS = 4L * (BUCKETS + 1);

  private final MemorySegment memory = Arena.ofAuto().allocate(1 << 18);
  private final BucketCopy copy = BucketCopy.ofThisThread();

  /** Bucket b has the first b % 40 of its odd docs. */
  BucketCopyTest() {
    for (int bucket = 0, index = 0; bucket <= BUCKETS; bucket++) {
      memory.set(JAVA_INT_UNALIGNED, 4L * bucket, index);
      for (int i = 0; i < bucket % 40; i++) {
        int doc = (bucket << SHIFT) + 2 * i + 1;
        memory.set(JAVA_CHAR_UNALIGNED, MEMBERS + 2L * index++, (char) doc);
      }
    }
  }

  @Test
  void itKeepsEveryMemberInOrderAndStrangersOnlyWhereAProbeCannotTell() {
    int first = 230; // The buckets cross from one window into the next.
    int[] docs =
        IntStream.range(0, 80 << SHIFT).map(i -> ((first + 80) << SHIFT) - 1 - i).toArray();
    int[] members = Arrays.stream(docs).filter(BucketCopyTest::isMember).toArray();

    assertThat(copy.fill(memory, 4L * first, 80, MEMBERS)).isTrue();
    int[] kept = Arrays.copyOf(docs, copy.sift(docs, docs.length, SHIFT, first));

    assertThat(Arrays.stream(kept).filter(BucketCopyTest::isMember).toArray()).isEqualTo(members);
    assertThat(Arrays.stream(kept).filter(doc -> doc % 2 == 0))
        .allMatch(doc -> (doc >>> SHIFT) % 40 > VectorProbe.SHORTS);
  }

  @Test
  void itRefusesTooManyBucketsOrMembers() {
    assertThat(copy.fill(memory, 0, BUCKETS, MEMBERS)).isFalse();
    assertThat(copy.fill(memory, 0, 2_000, MEMBERS)).isFalse();
    assertThat(copy.fill(memory, 0, 1_600, MEMBERS)).isTrue();
  }

  private static boolean isMember(int doc) {
    return doc % 2 == 1 && doc % (1 << SHIFT) / 2 < (doc >>> SHIFT) % 40;
  }
}
