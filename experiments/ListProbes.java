import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Times ways to intersect a batch of docs with a sorted list, for journal/common-words.md. They
 * leave out the rare cases, such as a bucket that is too long, so their counts may differ a little.
 *
 * <pre>java --add-modules jdk.incubator.vector [-XX:UseAVX=2] experiments/ListProbes.java</pre>
 */
final class ListProbes {
  private static final int SEGMENT_SIZE = 2_000_000;
  private static final int LEAD_SIZE = 1_000;
  private static final int BUCKET = 32;
  private static final int ROUNDS = 20_000;
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> HALF =
      SHORTS.withShape(VectorShape.forBitSize(SHORTS.vectorBitSize() / 2));

  private static int sink;

  private final MemorySegment memory = Arena.global().allocate(1 << 20, 8);
  private final int shift;
  private final int bucketCount;
  private final long members;
  private final int[] widened = new int[20_000];
  private final byte[] marks = new byte[1 << 16];
  private final int[] found = new int[LEAD_SIZE];

  /** Lays the list out as a segment does. */
  private ListProbes(int[] list) {
    shift = Math.min(16, 63 - Long.numberOfLeadingZeros(20L * SEGMENT_SIZE / list.length));
    bucketCount = ((SEGMENT_SIZE - 1) >>> shift) + 1;
    members = 4L * (bucketCount + 1);
    for (int bucket = 0, i = 0; bucket <= bucketCount; bucket++) {
      while (i < list.length && list[i] >>> shift < bucket) {
        i++;
      }
      memory.set(JAVA_INT_UNALIGNED, 4L * bucket, i);
    }
    for (int i = 0; i < list.length; i++) {
      memory.set(JAVA_CHAR_UNALIGNED, members + 2L * i, (char) list[i]);
    }
  }

  public static void main(String[] arguments) {
    Random random = new Random(1);
    int[][] leads = new int[32][];
    Arrays.setAll(leads, _ -> docs(random, LEAD_SIZE));
    System.out.println("ratio: ns a doc to probe, probe without a branch, merge, mark");
    for (double ratio : new double[] {1.1, 2, 4, 8}) {
      ListProbes list = new ListProbes(docs(random, (int) (ratio * LEAD_SIZE)));
      List<ToIntFunction<int[]>> ways =
          List.of(list::probe, list::probeWithoutBranch, list::merge, list::mark);
      long[][] nanos = new long[ways.size()][ROUNDS];
      for (int turn = 0; turn < ROUNDS * ways.size(); turn++) {
        long start = System.nanoTime();
        sink += ways.get(turn % ways.size()).applyAsInt(leads[random.nextInt(leads.length)]);
        nanos[turn % ways.size()][turn / ways.size()] = System.nanoTime() - start;
      }
      System.out.print(ratio + ":");
      for (long[] times : nanos) {
        Arrays.sort(times);
        System.out.printf(" %.1f", (double) times[ROUNDS / 4] / LEAD_SIZE);
      }
      System.out.println();
    }
  }

  private int probe(int[] lead) {
    int count = 0;
    for (int doc : lead) {
      long bounds = memory.get(JAVA_LONG_UNALIGNED, 4L * (doc >>> shift));
      long bucket = members + 2L * (int) bounds;
      VectorMask<Short> equal = shorts(bucket).eq((short) doc);
      for (int lane = SHORTS.length(); lane < BUCKET; lane += SHORTS.length()) {
        equal = equal.or(shorts(bucket + 2L * lane).eq((short) doc));
      }
      if (equal.anyTrue() || (int) (bounds >>> 32) - (int) bounds > BUCKET) {
        found[count++] = doc;
      }
    }
    return count;
  }

  private int probeWithoutBranch(int[] lead) {
    int count = 0;
    for (int doc : lead) {
      long bounds = memory.get(JAVA_LONG_UNALIGNED, 4L * (doc >>> shift));
      int length = (int) (bounds >>> 32) - (int) bounds;
      long equal = 0;
      for (int lane = 0; lane < BUCKET; lane += SHORTS.length()) {
        equal |= shorts(members + 2L * ((int) bounds + lane)).eq((short) doc).toLong() << lane;
      }
      found[count] = doc;
      count += ((Long.numberOfTrailingZeros(equal) - length) | (BUCKET - length)) >>> 31;
    }
    return count;
  }

  /** Eight docs of the lead against a vector of the list, and then whichever ends first moves on. */
  private int merge(int[] lead) {
    int size = widen();
    int count = 0;
    for (int i = 0, j = 0; i + 8 <= lead.length && j < size; ) {
      IntVector block = IntVector.fromArray(INTS, widened, j);
      VectorMask<Integer> equal = anyOfFour(block, lead, i).or(anyOfFour(block, lead, i + 4));
      for (long lanes = equal.toLong(); lanes != 0; lanes &= lanes - 1) {
        found[count++] = widened[j + Long.numberOfTrailingZeros(lanes)];
      }
      int leadEndsFirst = (lead[i + 7] - widened[j + INTS.length() - 1]) >> 31;
      i += 8 & leadEndsFirst;
      j += INTS.length() & ~leadEndsFirst;
    }
    return count;
  }

  /** Marks the lead's docs of one window of 65,536 at a time, and reads the list past the marks. */
  private int mark(int[] lead) {
    int count = 0;
    for (int i = 0; i < lead.length; ) {
      int window = lead[i] >>> 16;
      int end = i;
      for (; end < lead.length && lead[end] >>> 16 == window; end++) {
        marks[(char) lead[end]] = 1;
      }
      for (int j = start(lead[i] >>> shift), to = start((lead[end - 1] >>> shift) + 1); j < to; j++) {
        char low = memory.get(JAVA_CHAR_UNALIGNED, members + 2L * j);
        if (marks[low] != 0) {
          found[count++] = (window << 16) | low;
        }
      }
      for (; i < end; i++) {
        marks[(char) lead[i]] = 0;
      }
    }
    return count;
  }

  private int widen() {
    int size = 0;
    for (int base = 0; base < SEGMENT_SIZE; base += 1 << 16) {
      int end = start(Math.min(bucketCount, (base + (1 << 16)) >>> shift));
      for (int i = size; i < end; i += INTS.length()) {
        ShortVector.fromMemorySegment(HALF, memory, members + 2L * i, LITTLE_ENDIAN)
            .convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0)
            .reinterpretAsInts()
            .or(base)
            .intoArray(widened, i);
      }
      size = end;
    }
    Arrays.fill(widened, size, size + INTS.length(), Integer.MAX_VALUE);
    return size;
  }

  private static VectorMask<Integer> anyOfFour(IntVector block, int[] docs, int from) {
    return block
        .eq(docs[from])
        .or(block.eq(docs[from + 1]))
        .or(block.eq(docs[from + 2]).or(block.eq(docs[from + 3])));
  }

  private int start(int bucket) {
    return memory.get(JAVA_INT_UNALIGNED, 4L * bucket);
  }

  private ShortVector shorts(long offset) {
    return ShortVector.fromMemorySegment(SHORTS, memory, offset, LITTLE_ENDIAN);
  }

  private static int[] docs(Random random, int count) {
    return random.ints(0, SEGMENT_SIZE).distinct().limit(count).sorted().toArray();
  }
}
