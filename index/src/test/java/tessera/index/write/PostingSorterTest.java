package tessera.index.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.postings.PostingList;

class PostingSorterTest {
  /** Each size has its own limit for an array, and the counts lie on both sides of them all. */
  @ParameterizedTest
  @ValueSource(ints = {6_000, 400_000, 40_000_000})
  void sortsListsOfEveryLengthAndDropsTheDeleted(int segmentSize) {
    Random random = new Random(segmentSize);
    try (Arena arena = Arena.ofConfined()) {
      PostingSorter sorter = new PostingSorter(segmentSize, arena);
      PostingList sorted = new PostingList(6_000, arena);
      for (int count : new int[] {1, 16, 17, 5_000, 0, 2, 48, 49, 70, 4_096, 4_097, 3}) {
        int[] postings =
            random
                .ints(0, segmentSize)
                .distinct()
                .limit(count)
                .map(doc -> PostingList.posting(random.nextInt(9) == 0 ? -1 : doc, doc & 1))
                .toArray();
        int[] expected = IntStream.of(postings).filter(each -> each >= 0).sorted().toArray();
        for (int from = 0, to; from < count; from = to) {
          to = Math.min(count, from + 1 + random.nextInt(30));
          sorter.add(postings, from, to);
        }
        sorted.clear();
        sorter.drainTo(sorted);
        assertThat(IntStream.range(0, sorted.size()).map(sorted::get).toArray())
            .isEqualTo(expected);
      }
    }
  }
}
