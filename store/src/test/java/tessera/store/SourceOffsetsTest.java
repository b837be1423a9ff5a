package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.store.id.SourceOffset;
import tessera.store.id.SourceOffsets;

class SourceOffsetsTest {
  @Test
  void pastTheLimitTheLogThatWentUnnamedForLongestIsForgotten() {
    var full =
        new SourceOffsets(
            LongStream.range(0, SourceOffsets.MAX_LOGS)
                .mapToObj(log -> new SourceOffset(log, 5, 1))
                .toList());
    var added = new SourceOffset(SourceOffsets.MAX_LOGS, 1, 1);

    SourceOffsets next =
        full.raisedTo(new SourceOffsets(List.of(new SourceOffset(0, 0, 0), added)));

    assertThat(next.all())
        .hasSize(SourceOffsets.MAX_LOGS)
        .endsWith(new SourceOffset(0, 5, 1), added)
        .startsWith(new SourceOffset(2, 5, 1));
  }
}
