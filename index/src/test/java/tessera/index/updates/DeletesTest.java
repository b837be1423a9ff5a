package tessera.index.updates;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.segment.PostingsModel;

class DeletesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 63, 64, 65, 500})
  void everyCountSeesExactlyItsDeletes(int size) {
    Random random = new Random(size);
    Deletes deletes = Deletes.allocate(size, Arena.ofAuto());
    List<Integer> journal = new ArrayList<>();
    for (int step = 0; step < 1_500; step++) {
      int doc = random.nextInt(size);
      if (random.nextInt(100) == 0) {
        journal.subList(random.nextInt(journal.size() + 1), journal.size()).clear();
        deletes.truncate(journal.size());
      } else if (journal.contains(doc)) {
        assertThatThrownBy(() -> deletes.add(doc)).hasMessageContaining("already deleted");
      } else {
        deletes.add(doc);
        journal.add(doc);
      }
      assertThat(IntStream.range(0, deletes.count()).map(deletes::get).boxed().toList())
          .isEqualTo(journal);
      int count = random.nextInt(journal.size() + 1);
      Set<Integer> seen = new HashSet<>(journal.subList(0, count));
      assertThat(deletes.contains(doc, count)).isEqualTo(seen.contains(doc));
      PostingsModel.checkFilter(
          random.ints(size, 0, size).toArray(),
          (batch, n) -> deletes.removeFrom(batch, n, count),
          at -> !seen.contains(at));
    }
  }

  @Test
  void aReaderIsUndisturbedByDeletesAndTruncationsBeyondItsCount() throws Exception {
    int size = 1 << 12;
    List<Integer> order = new ArrayList<>(IntStream.range(0, size).boxed().toList());
    Collections.shuffle(order, new Random(1));
    int[] indexOf = new int[size];
    IntStream.range(0, size).forEach(n -> indexOf[order.get(n)] = n);
    Deletes deletes = Deletes.allocate(size, Arena.ofAuto());
    AtomicInteger published = new AtomicInteger();
    AtomicInteger reads = new AtomicInteger();
    Runnable read =
        () -> {
          for (int count = 0; count < size; reads.incrementAndGet()) {
            int seen = published.get();
            PostingsModel.checkFilter(
                IntStream.range(0, size).toArray(),
                (batch, n) -> deletes.removeFrom(batch, n, seen),
                at -> indexOf[at] >= seen);
            count = seen;
          }
        };
    CompletableFuture<Void> reader = CompletableFuture.runAsync(read);

    Random random = new Random(2);
    for (int count = 0; count < size; count++) {
      // Churn beyond the published count until the reader has been through once more.
      for (int before = reads.get(); reads.get() == before && !reader.isDone(); ) {
        random
            .ints(20, count, size)
            .distinct()
            .forEach(uncommitted -> deletes.add(order.get(uncommitted)));
        deletes.truncate(count);
      }
      deletes.add(order.get(count));
      published.set(count + 1);
    }
    reader.get(1, TimeUnit.MINUTES);
  }
}
