package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationQueueTest {
  private static final int BATCHES = 96;

  @ParameterizedTest
  @CsvSource({"1, 16", "500, 96", "1048576, 64"})
  void whatIsInFlightIsBoundedWhateverTheListingsSize(int titleChars, int expectedBatches) {
    var queue = new OperationQueue(BATCHES);
    for (int quick = 0; quick < BATCHES; quick++) {
      var unused = queue.add(Operation.delete("a"));
      queue.settle(queue.takeBatch(), Duration.ZERO);
    }
    String title = "t".repeat(titleChars);
    for (int window = 0; window < 2; window++) {
      List<List<OperationQueue.Entry>> inFlight = new ArrayList<>();
      for (fill(queue, title); queue.hasBatch(); fill(queue, title)) {
        inFlight.add(queue.takeBatch());
      }
      assertThat(inFlight.size()).isEqualTo(expectedBatches);
      inFlight.forEach(batch -> queue.settle(batch, Duration.ZERO));
    }
  }

  private static void fill(OperationQueue queue, String title) {
    while (!queue.isFull()) {
      var unused = queue.add(Operation.put(Map.of("id", "l" + queue.added(), "title", title)));
    }
  }
}
