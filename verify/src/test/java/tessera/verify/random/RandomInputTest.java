package tessera.verify.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Page;

class RandomInputTest {
  private final Schema schema = Schema.listings();
  private final RandomBatches batches = new RandomBatches(1, 200);

  @Test
  void theProductTakesTheValidBatchesAndNoOthers() {
    for (int i = 0; i < 500; i++) {
      assertThat(OperationReader.parse(batches.batch(20), schema)).isNotEmpty();
      assertThatThrownBy(() -> OperationReader.parse(batches.invalidBatch(), schema))
          .isInstanceOf(Refusal.class);
    }
  }

  @Test
  void searchesGiveEmptyShortAndFullPagesAlike() {
    Oracle oracle = new Oracle(schema);
    Stream.generate(() -> batches.batch(20)).limit(100).forEach(oracle::apply);
    List<Page> pages =
        Stream.generate(new RandomRequests(2, 200)::search)
            .limit(2000)
            .map(request -> oracle.search(oracle.seq(), request))
            .toList();
    long empty = pages.stream().filter(page -> page.answer().path("hits").isEmpty()).count();
    long full = pages.stream().filter(page -> page.next() != null).count();
    assertThat(List.of(empty, full, pages.size() - empty - full)).allMatch(count -> count > 200);
  }
}
