package tessera.store.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.listing.RejectedLine;
import tessera.index.listing.WriteMode;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;

class BatchHeapTest {
  private static final int INVALID = 2_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rejectedLinesStayCharged(int partitions) {
    for (String valid :
        List.of(
            "",
            "{\"delete\":{\"id\":1}}",
            "{\"delete_where\":{\"stock\":0}}",
            "{\"delete\":{\"id\":1},\"if\":{\"stock\":0}}\n".repeat(4_000))) {
      var pool = new HeapPool(new HeapBudget(512 << 20));
      byte[] body = (valid + "\nx".repeat(INVALID)).getBytes(UTF_8);
      Batch batch =
          Batch.parse(body, null, WriteMode.SKIP, Schema.listings(), partitions, pool.open());
      assertThat(batch.rejected).hasSize(INVALID);
      assertThat(pool.takenBytes()).isGreaterThan((long) INVALID * RejectedLine.MAX_DETAIL_BYTES);
    }
  }
}
