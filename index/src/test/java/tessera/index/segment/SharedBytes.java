package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tessera.index.write.SegmentMerger;

/** The bytes of a merge's output that a replica can take from the inputs. */
public final class SharedBytes {
  private SharedBytes() {}

  /** Asserts that the ranges ascend on both sides, and that each has its input's bytes. */
  public static BitSet checked(
      List<LiveSegment> inputs, LiveSegment output, SegmentMerger.Moves moves, byte[] merged) {
    BitSet shared = new BitSet();
    long[] ends = new long[inputs.size()];
    SharedRanges.forEach(
        inputs,
        output,
        moves,
        (to, input, from, length) -> {
          assertThat(to).isGreaterThanOrEqualTo(shared.length());
          assertThat(from).isGreaterThanOrEqualTo(ends[input]);
          MemorySegment source = inputs.get(input).segment().bytes().file().asSlice(from, length);
          assertThat(source.toArray(ValueLayout.JAVA_BYTE))
              .isEqualTo(Arrays.copyOfRange(merged, (int) to, (int) to + length));
          shared.set((int) to, (int) to + length);
          ends[input] = from + length;
        });
    return shared;
  }
}
